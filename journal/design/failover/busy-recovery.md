# Recovery on a saturated server

## Problem

On 30 machines, [the read of a closed log](log-read.md) took 0.3 to 0.5 s after one server's loss, 1.7 to 3.7 s after a rack's, and about 3 s after a restart.
The guess was that the holders' scans were too expensive, and that they needed an index by range. The logs and thread samples of that run show otherwise.

| After a rack's loss, on a survivor | Measured |
|---|---|
| A holder's scans | 1.0 to 1.7 s for 10 to 29 scans, but only about 0.2 s of CPU |
| The event loop | It ran for 35 to 39% of the time, and waited for a core for 40 to 45% |
| The compilers | 0.30 to 0.36 cores, three times the threads that scan and decode. After a restart they took 0.6 to 0.8. |
| The slowest owner | It received its last page 2 s after the holders had finished. |

A holder scanned one segment for each iteration of its loop, and an owner decoded one page. An iteration handles all client requests that have arrived during the previous one,
so near saturation it grows without a limit: with one core for each server, we measured a mean lag of 50 to 300 ms. Every fence, scan, permit and commit of a recovery waited for one or more.
**The recovery was bound by the number of its sequential steps, and not by bytes.**

## The limit

One log has 256 MiB of records, half of them unflushed, and six to eight holders.

| | One server | A rack: ten logs, on twenty survivors |
|---|---|---|
| Decompressing and compressing, for a holder | 0.07 s of CPU | 0.25 s |
| Sending, at a core for each 60 MB/s | 9 MB, 0.15 s | 29 MB, 0.5 s, and as much to receive |

So with these holders, a read needs about 0.15 s and 1 s, if the machines have a spare core. An index would save only the decompression, a tenth of that.

## Changes

| Change | Gain by itself |
|---|---|
| A holder has up to four segments in progress, and an owner four pages. A scan takes its requests when its thread starts. Both use the pool that has one thread for each core. | Not measured alone |
| A loop with a relay serves its peers and background results every 2 ms within an iteration. | A prototype ran on three of six restarted servers of one cluster. They opened their last range 7 s after they had joined, and the others after 11 to 12 s. One run. |
| A permit passes to its next waiter at once, and pending records get the time slice of writes. | Not measured alone |
| The optimizing compiler runs at nice 10. | The last two columns of the next table, and [below](#the-optimizing-compiler) |
| The read uses the responses to the fence, and starts before the stores open. | After a restart, the time from the fence to the read fell from 0.56 s to 0.01-0.04 s. One run each. |
| The coordinator commits a fence at once. | Up to 20 ms, by calculation |
| Flushes that no limit requires stay paused for as long again as the recovery took, up to 5 s. | Not measured alone |
| Chains that start with the same log divide its memory estimate, and ranges that return from other owners reserve only those owners' shares. | Not measured. On 30 machines, servers that had been evicted just before an outage read their own log 9 to 15 times, one or two at once, for 6 to 9 s. The first half of this change alone did not help, because the ranges return in separate assignments. |

The prototype of the second change cut the deliveries into slices, and ran timers and the scheduler between them. That would have moved an overload's queue in front of the fair scheduler, and hidden it from the
loop's lag, which detects slow servers. The final version keeps the order of all tasks and timers. The simulator does not model it.

## Measurement

`benchmark/probes/failover-steps` ran seven servers with one core each, 2,000 clients and 35,000 rows/s on a quiet machine. Commit `8e96c710` has the first four changes.
The commits alternated three times, each as two clusters at once, in one of which `renice` did nothing. The host withheld CPU from the first run of `700daad5`, which is omitted: it was up to four times as slow, and failed 120 writes.
No other write failed. Cells are the ranges of the runs, in seconds. Steps are those of the median owner.

| | `700daad5` | `8e96c710` without `renice` | `8e96c710` |
|---|---|---|---|
| Pause of one: log read | 0.80-0.94 | 0.53-0.75 | 0.38-0.57 |
| Stall of its puts | 0.86-1.09 | **1.10-1.31** | 0.84-0.95 |
| Of its counters | 1.86-2.05 | 1.64-2.04 | 1.25-1.56 |
| Of other ranges' puts | 0.41-0.55 | **0.54-0.91** | **0.45-0.68** |
| Kill of two: log read | 1.10-2.09 | 0.66-1.00 | 0.56-0.67 |
| Stall of their puts | 0.92-1.44 | 0.87-1.28 | 0.81-0.96 |
| Of their counters | 2.23-3.04 | 1.76-2.89 | 1.27-1.87 |
| Of other ranges' puts | 0.69-0.89 | 0.62-0.94 | 0.61-0.86 |
| Restart: fence; log read | 0.9-1.3; 3.1-4.3 | 0.4-0.8; 2.1-2.3 | 0.4-0.5; 1.9-2.1 |
| Longest stall | 16.6-19.1 | **17.6-25.1** | 14.2-15.9 |

A faster recovery takes its CPU from the clients' requests, so without the compiler's share it lengthens their stalls. In every run, the p99 was still above 500 ms 23 s after the restart's kill.

On 30 machines, one run each, with the first four changes in the second. That run also had datagrams, new health rules and harsher hosts, so it isolates nothing.

| A rack is cut off | `c1ba1e21` | `99a808f5` |
|---|---|---|
| Log read, s: median and slowest owner | 2.0, 3.7 | 1.5, 1.9 |
| From the first eviction to the last open, s | 5.5 | 3.1 |
| Longest stall of its puts, its counters and other ranges, s | 2.7, 7.4, 2.8 | **4.9, 7.7, 5.2** |

A third run, of `b7607f00`, opened the last range 3 s after the first eviction too. Only 14 of 20 survivors received ranges there, and the stalls were 15 to 18 s.

## The optimizing compiler

It compiles a long tail: no method took more than 6% of its time in a failover, and few belonged to the recovery. So directives for single classes would gain nothing.
The JVM's own priority option also lowers the fast compiler, so a node calls `renice` for one thread.

With one core for each server, the compiler's CPU in a restart fell from 24-32 s to 11-15 s for six servers. [Earlier](../runtime/cold-start.md#thread-priorities), low priorities had delayed safepoints.
The longest wait for one was now 1 ms on a machine with a load average of 85 and a scheduler group for each node, and 35 ms on 30 machines.

**With two cores for each server on 30 machines, it gained little.** The compiler still took 0.45 cores, while the loop waited for a core for 40% of the time. The guess was the placement of wake-ups:
Linux prefers a core that is idle or runs only `SCHED_IDLE` threads, and ignores nice values. So half of 30 servers used that policy in one run of `b7607f00`:

| Means of 15 servers, 15 to 21 s after the start command | Nice 10 | `SCHED_IDLE` |
|---|---|---|
| Optimizing compiler, cores | 0.43-0.48 | 0.27-0.28 |
| Event loop running; waiting for a core | 48-52%; 40-43% | 54-56%; 37-39% |
| Longest wait for a safepoint in the run, ms | 40 | 183 |

The loop still waits, probably for the machine's network process, and a safepoint of 183 ms is near the silence timeout. That policy was rejected.

## The stall of puts

Puts wait for no read. In `LingeredFailoverScenarioTest`, with round trips of 3 ms, detection takes 0.21 to 0.24 s, and the last overdue put is saved 0.09 to 0.11 s after the eviction. So the protocol permits a stall of 0.3 s.
One traced pause on a busy machine had these times, in ms after the pause:

| Eviction | Assignment | Fence | Its commit | Clients have the map: half, 99% | Puts are saved: half, 99% | Last open |
|---|---|---|---|---|---|---|
| 438 | 457-467 | 499-506 | 546-608 | 601, 725 | 690, 784 | 926 |

No timer remains after the eviction, except that a client needs a reply from another server. Detection follows the heartbeat gaps, which were 0.35 s on 30 machines. The rest is cold code and waiting for cores:
about 80 ms of a server's loop in its first failover go to loading classes and linking lambdas.

## What failed

- **Ending the linger of rows that are sent again** changed nothing, because late rows already ask for no delay.
- **Flushing a replay after 10 to 30 s** instead of 5 to 15 s would move those flushes behind the backlog. It lengthens the time with two copies, which the tests limit, and was dropped.

## What stands in the way

1. **Survivors have no spare CPU.** On 30 machines the stall outlasted the last open by 5 s. The loop waited for a core longer than it ran, the hosts withheld half a core, and the TCP relay's CPU rose fourfold.
2. **A restart saves its backlog at about twice the normal rate.** After an outage of 18 s, the rate needed 6 s more to reach the normal one, so 81,210 writes exceeded their 30 s. In the next run 600,762 did, most of them on servers with 350 to 430 ranges: a staggered power cut leaves the ranges of the first rack where they have opened, and others with 130 or fewer. Such a server's log also exceeds its replay pool of 96 MiB, so its last range opened after up to 17 s. Evening out the ranges when all servers register was not built.
3. **Nothing paces pages at the receiver,** so both tests of `SaturationScenarioTest` still fail. There a byte costs the receiver 4 to 6 µs. A window would conflict with the single scan for all readers, unless holders keep their pages.
4. **`ColdCounterScenarioTest` still fails.** Its cause is [the client's admission](failover-at-300.md#what-stands-in-the-way), and not a recovery.
