# How much load a slow server keeps

## Problem

Every client writes to every server, so the slowest servers set everyone's tail. On 300 shared machines the [p99 was over 1 s without a fault](../../measurements/where-time-goes.md).
The old policy waited 10 s, shed a quarter of a server's ranges every 2.5 s, and could displace only 3% of the fleet. A planned move off a starved owner
stalled longer than its eviction. Its rules had become exceptions to each other: four limits on cascades, and three tiers of timeouts for the whole cluster.

[The coordinator](../../../docs/internals/coordinator.md#failure-detection) lists the resulting rules. [The signals](slow-server-signals.md) have their own entry.

## Design

- **A capacity for each server** follows its delay (`Capacity`). The policy moves no range itself.
- **One cost function** (`CostModel`) turns capacities, range counts, write rates and stored bytes into moves.
- **An eviction replaces planned moves** if the delay is severe or the moves make no progress, because it does not depend on the owner.
- **One table** (`HealthPolicy.listSymptoms`) and **one budget** (`FaultBudget`) decide evictions.

The code did not shrink. The rules for outages and for an unusable rack remain, because each has a test that needs it.

## Eight processes on one machine

One server is paused for 20 to 250 ms at a time, for 60 s. Each figure is one run on a shared machine with 32 cores.

| The server may run | Before: p99 under 150 ms after; longest stall | Now | Longest stall, s, by load average | Action |
|---|---|---|---|---|
| 5% of the time | 22 s; 8.0 and 15.5 s | 3 to 4 s | 1.8 at 30; 2.4 at 79; 2.1 at 88; 2.6 to 2.9 above 100 | Eviction |
| 7 to 11% | Never; 1.3 s | 2 to 3 s | 1.5 at 50; 0.8 at 75; 2.1 at 141 | Eviction |
| 50% | Never; 0.3 s | 5 to 6 s | 0.3 at 51; 0.5 at 63 and 124 | Planned moves |

The run at 79 had three later seconds above 150 ms, when the server had no ranges. The runs above 100 have the final severe timeout of 0.7 s, and the others 1 s.
**The limit of 2 s for the longest stall was missed in all but one of the harshest runs.** In a traced run, the first severe report came about 0.8 s after the first pause, because the starved loop builds it.
The timeout then passes, and the recovery takes 0.5 to 1 s on the crowded machine. A shorter timeout would evict a server for one pause, which two reports can show.

## The limits, from a trace of 300 machines

A model replayed each server's mean write latency per second, from 140 s of the run on 300 machines. It drew each tick's peak from that mean, assumed that the excess
over 20 ms is proportional to the load, and ignored the cost of moves. Without any control it gives a p99 of 352 ms, where the run's probe measured 388.

| High, and severe, as multiples of the upper quartile | Fall from 100% to 0, s | Median second's p99, ms | Lost capacity | Ranges moved per minute | Evictions per minute |
|---|---|---|---|---|---|
| 3, 5 (the first guess) | 3 | 260 | 8% | 15% | 15.3 |
| 3, 8 | 3 | 263 | 7% | 10% | 3.4 |
| 2, 5 | 3 | 244 | 15% | 22% | 8.9 |
| 2, 8 | 3 | 244 | 14% | 21% | 1.6 |
| **2, 8** | **6** | 245 | 12% | 15% | 2.0 |
| 1.5, 5 | 3 | 247 | 19% | 29% | 10.0 |

The chosen fall is proportional to the delay, and takes 6 s at the limit.

**No setting reaches the target of 150 ms on those hosts.** Removing the 60 worst servers of the whole run gives 144 ms, but that choice knows the future, and adds no load to the others.
The upper quartile is 34 ms both for a server's seconds and for its whole run, while the 90th percentile is 60 against 48 ms: much of the slowness comes in bursts, which end before ranges can move.
Stricter limits only spend the budget.

## What the first run on 30 machines showed

| Observation | Cause | Change |
|---|---|---|
| A paused server was evicted after 6 s | 8.7 s earlier it had recovered 5% more ranges, which gave it the timeout against cascades | That takes 15% |
| Servers with delays of 128 to 420 ms were evicted for slow moves | A move's age included its wait for other ranges' flushes | The timeout measures lack of progress, with at most 32 moves at once |
| Two evictions for a severe delay, each of which stalled its ranges for 1 to 2 s | An eviction costs more where all servers are slower | Its limit and its timeout grow with the usual delay |
| Evicted servers had their ranges back after 35 s, and were still starved | The quarantine ignored how much they had lost | It is up to three times as long |
| A healed rack had a fifth of its share after 30 s | Warm processes grew as slowly as new ones | They take 32 ranges in a round |

## What the second run on 300 machines showed

**Nine running servers were evicted for a severe delay without a fault.** Their mean write latency in the last seconds was 70 to 330 ms, on hosts that withheld 35 to 80% of the CPU. Each eviction stalled
its ranges for about a second, so it cost more than the delay. The signal is a tick's *longest* write, which a queue raises long before the server is too slow for a planned move.

| Rule for a severe delay | Longest stall with 5% of a core, on real processes |
|---|---|
| Any delay above 300 ms for 0.7 s (before) | 1.8 s |
| Any delay above 1 s for 0.7 s | 2.8 s |
| As before, but counted only while a write takes 1 s, or a timer, sync or heartbeat 250 ms | 1.8 s; 2.0 s with 7% |
| As before, and one such report at the end | 1.2 s; 2.2 s with 7%, which first tried planned moves |
| The same with 167 ms (chosen) | 2.9 s at a load average of about 100; 0.9 and 1.3 s with about 8% |

Each figure is one run on a loaded machine, where the old rule also took 2.6 to 2.9 s above a load average of 100. A planned move takes at least six such steps in a row, hence the 167 ms.
The logs have the last reports of only two of the nine, and one of those would still be evicted. What is missing is the share of each tick in which a server could not run: its CPU pressure covers 5 s.

**Two survivors of the rack's loss were evicted for slow moves,** 13 and 16 s after it. One was still reading logs for its 190 new ranges, and the balancer had asked it for moves meanwhile. Its status
as a recovering server had ended 9 s after the *assignment*, and the timeout of moves ignored both that status and the cluster's usual delay. The status now lasts while its ranges keep opening, and
the timeout follows both. Scaling with the usual delay alone did not suffice: `SlowServerTest.slowestSurvivorOfARackIsNotEvictedWhileItsRecoveryAdvances` still evicted the server.
A third such eviction came 32 s after the loss, of a server whose host withheld 40%. It would probably still happen.

## Overshoot

The capacity fell by a third to a half each second, in proportion to the delay. But any overload fills the queues, so the delay does not tell how much load is too much. With the signal's lag of half a second,
a server that was 3% overloaded lost 15% or more, and overloaded those that received it. Its capacity then returned within seconds of its quarantine, which started the next round.

The loss now starts at 10%, which is the balancer's tolerance, and doubles every 0.8 s. The delay's ratio is no longer an input. Any loss is regained in the same 60 s, so a small one returns slowly.
A smooth start from 0 also settled the fleet, but requested its first move 0.9 s later, which delayed the eviction of a server that releases nothing. We did not measure the fall and the return apart.
In `SlowServerTest`, the fleet with 7% to spare now settles, and a server with a delay of 800 ms at 17 of its 20 ranges keeps 15 or 16.

## Slow disks and lossy links on real processes

`rowshard-check slow-server` applies the targets for a starved CPU to the other causes: eight servers, 8,000 rows/s, and a fault of 60 s. A preloaded library delays syncs. The kernel lacked `netem`, so
a proxy holds chunks for 200 ms, which omits TCP's back-off. Each row is one run, at a load average of 30 to 110 on 32 cores.

| Fault | Last second with a p99 above 150 ms | Longest stall, s |
|---|---|---|
| Syncs take 200 ms | 8th | 0.8 |
| Syncs take 1 s | 2nd | 0.6 |
| 5% of the packets are lost | 8th | 0.5 |
| 20% are lost, first run | 4th, and **six more from the 54th** | 1.1 |
| The same, after the change below | 3rd | 1.0 |

In the failed run, other work on the machine made all healthy servers late at once. Logs then returned to the lossy server, because `Placement` ranked a listed slow server like one that had been late once.
It now ranks lower. The second run had no such episode, so only `ReplicatedLogTest.prefersFollowersThatWereLateOnceToAListedSlowOne` shows that gain.

## Cascades

- **A wrong guess:** with heartbeats on their own thread, a recovering server would need only 1.5 s of silence. In `SaturationScenarioTest`, one crash then led to eight evictions and a failed write. The 6 s stayed, but only for servers that recover much.
- **Silence timeouts were first capped at 1.5 s.** After a restart of five saturated servers, three seeds lost 441, 410 and 249 writes. With timeouts that follow the gaps up to 6 s they lost 192, 12 and 0, and with eviction turned off 186, 0 and 107. Deriving the timeout from the usual delay gave 179, 8 and 265. Lengthening the stall timeout too gained nothing clear.
- **A fleet without spare capacity gains nothing.** In `SlowServerTest`, 64 of 300 servers start overloaded by up to 5%, and the fleet has 7% to spare. Over 200 s a mean of 74 are overloaded, and 14% of the ranges move. Shedding overshoots by the delay of its signal, and ends only when a quarter of the servers is slow. It was bounded, but slightly worse than doing nothing, until the [overshoot](#overshoot) was removed.

## The cost function

An [earlier decision](failure-detection.md) rejected one cost, because a hot range would push all others off its server. That is the right result: they would wait behind it.

A sum of squares lets the balancer trade resources against each other without a rule for each pair. A single weight for each range, its rate plus a constant, was rejected on paper: a constant small enough
to empty the hot range's server would let another collect five times the mean count. With ascending keys taking 30% of the writes of four servers, the busiest fell from 1.9 to 1.28 times the mean load, where 1.2 is possible.

With 300 servers and 60,000 ranges, and only the first compiler tier, health takes about 10 ms of the coordinator's loop per second, and balancing 10 to 30 ms.
Shedding first modelled every server at each tick, for 45 to 80 ms; with only 32 targets it takes 5 to 25 ms.

## A rack that fails gradually

A rack counted as one fault only once all its servers were silent, and its servers had the timeout of 6 s as soon as the first was evicted. On 300 machines its 100 evictions took 9 s.
Now a rack with most of the recent failures is one fault, its servers keep their own timeouts, and they receive no ranges. In `SlowServerTest`, 100 servers that fail over 12 s are each evicted within 0.6 s.
The wait for a whole rack's probes, which gave one change of the map, was removed: while a rack fails gradually, one is always pending.
