# Who takes over the load

## Problem

On 30 virtual machines at b7607f00, only 14 of 20 survivors of a rack's loss received ranges. They held 415 ranges and had 0.25 idle cores, where an even share is 300.
Writes stalled for 15 to 18 s. A control run showed that a burst limiter, since removed, caused a part of that stall. But the earlier code also used 14 of 20 servers, even without shedding.

Each rule that keeps load away from a server was sound alone. Nothing bounded their sum, and on noisy machines they apply to most servers.

## Causes

The figures come from `SlowServerTest` and `FailureDetectionTest`, which run the real coordinator with model servers. They count ranges, and say nothing about stalls.

| Cause | Evidence on the machines | Change | Before | After |
|---|---|---|---|---|
| The budget counted a rack as one server, also for load. | Six servers were in quarantine or shedding when ten failed. | Each failed server counts. An eviction that exceeds the budget restores every server whose delay is normal. A large recovery uses late servers too, and a warm server with few ranges takes two shares. | The fullest survivor has 180 to 211 ranges, at a mean of 150. | 158 to 164 |
| Two reports of lateness within 10 s barred a server from moves, without a limit. | One server took all ranges that two others shed, and grew from 373 to 490. | Only the most reported quarter counts as late. | One of 19 servers grows from 100 to 200. | Under 110 |
| A quarantine continued while the receivers were overloaded. | Empty servers stood beside saturated ones for a minute. | A capacity returns once the usual delay, averaged over 10 s, exceeds the delay at which it fell. | The test fails. | Even within 20 s |
| At a restart, only unopened ranges returned to servers that were evicted just before it. | Servers registered with 0 to 429 ranges, and the full ones failed 600,000 writes. | A registering server passes its excess over the mean on. | 0 to 40 | 30 each |
| A server kept the long silence timeout of its own pauses while its rack failed. | One eviction came 3.4 s after the others. Its earlier pauses are the likely cause. | It gets the usual timeout. | 3 of 4 evicted in 1.2 s | 4 of 4 |
| A restored server can be really slow. Its eviction put all its ranges on the other survivors. | With the first change, a survivor with 329 ranges was evicted 15 s after the rack, and writes stalled again. | While failures exceed the budget, it sheds first. | Evicted | It sheds, and is evicted only if it releases nothing. |

The parts of the first change were measured only together. With it, a run on harsher hosts used all 20 survivors, and they held at most 340 ranges. It still stalled for 12 s:
the survivors' event loops waited for a core 45% of the time. An even spread does not help a fleet that lacks the CPU.

## Wrong guesses

- We suspected the balancer's write-load term for the server with 490 ranges. Its rate was in proportion to its ranges, and it grew only when another server shed. The reports of lateness were not recorded, so that cause is inferred from the code, and reproduced in the model.
- The log suggested that a delay of 4 s took a whole capacity. Its last 4 s are the wait for a normal delay. The servers that fell to 0 were slow for over 5 s. In the model, 3 s of delay leave 77% of the ranges, and 4 s leave 43%. We kept the rate, because a lasting delay must end within 10 s.
- Evictions seemed to follow the first sign of slowness by 20 ms. The log line about shedding itself comes after 2 s of high delay.

## What remains

On noisy machines, shedding still fires every 5 s, and a server that was slow for 6 s stays empty for over 30 s. The budget now bounds what that costs.
A recovery needs the survivors to have spare capacity, which the coordinator cannot measure: it sees only delays.

## Rules and figures of release 0.3.0

The balancer moves up to 16 ranges from each server every 2 s, to minimize the sum of the servers' squared utilizations. A utilization is a server's use of a resource, divided by its capacity.
It pauses while most servers recover ranges, and for 10 s more. A server whose delay is above 100 ms and above the median gets no range from it. All healthy servers have the same capacity, so they should be of similar size. Disk space is balanced separately, by [moves of files](../../../docs/internals/lifecycle.md#moves-of-files).

| Resource | Weight | Difference between two servers that starts moves | Difference at which they stop |
|---|---|---|---|
| Range count | 1 | 15% of the mean | 3% |
| Rows written per second | 8 | 30% of the mean, or of 1,000 rows/s | 10% |

A server with a hot range that cannot split therefore releases its other ranges. One that registers with 15% more ranges than the mean passes its excess to those with the fewest.

A server's range count grows by at most half in a round, so that a new JVM compiles its code before its full load. A process that was only evicted may take 32 ranges in a round. While an `undrain` waits, a round starts every 0.5 s, once the last one's moves have finished.
