# Taking ranges from a slow server

## Problem

On 300 machines, 29 running servers were evicted in three minutes, and each eviction stalled its ranges for about a second. The plan was a *hand-over*:
successors read the committed part of the log while its owner still serves, and fence only for the last groups.

## Why the early read was not built

We had blamed the log read for that second. The logs of runs on 30 machines show otherwise.

| An eviction of a running server, ms | `a3f7dc44` | `d5a819f7` |
|---|---|---|
| Fence | 10 to 24 | 11 to 41 |
| Its commit, after which puts are saved | Not logged | 14 to 62 |
| Log read, beside that commit | 118 to 162 | About 150 |
| From the eviction to an owner's last open | 210 to 320 | About 200 for the first owners |

Puts do not wait for the read, so an early one would help only counters and gets, by 0.15 s here and 0.4 s on 300 machines. It would postpone the eviction by as much, while all writes wait for the slow server.
Most of the second is the delay that causes the eviction. Likewise, detection is most of the stall after a power cut.

Nor is the protocol of a planned move slow. In a simulation, an owner without 60% of its CPU moved 32 ranges. The median one's slowest write took 146 to 154 ms, against 144 to 150 ms for the ranges that stayed.
Of 2,364 moves on 30 machines after a rack's return, the median range was closed for 86 ms, and the worst for 628 ms. The stalls of 3 s in that run came from [stale connections](../../bugs/client/stale-connection-after-partition.md).

| Also rejected, by reasoning | Reason |
|---|---|
| A release that names the open log instead of flushing | It needs a new stored state, and its counters would wait for a log read, as in an eviction. |
| A release that carries its last records | Rows would reach the coordinators' disks, which a purge does not erase. |
| A redirect to the target before the release commits | The range may go elsewhere in the same epoch, and clients accept only higher ones. |

## Moves take turns

In the first of those runs, all three evictions for a severe delay came 1 to 2 s after their server had begun to shed load at a delay of only 63 to 120 ms.
It was asked for 32 moves at once, and ran eight flushes at a time. One such server's traffic rose from 10 to 29 MB/s, so its appends waited behind the runs.

A move now starts its flush only while those of the other moves have less than 1/32 of the size that causes a range's flush. That is about one busy range, or many small ones. Splits and the last flush do not wait.

One of four servers was drained under load, with a full log and a link of 40 MB/s. Each build ran three times, alternately.

| ms | Before | After |
|---|---|---|
| A range is closed: p90 | 162, 163, 164 | 80, 87, 110 |
| The same: longest | 230, 253, 293 | 126, 146, 148 |
| Longest stall of its puts | 173, 177, 244 | 120, 128, 155 |
| Of its counters | 121, 193, 219 | 105, 107, **288** |
| The p99 of its writes | 59, 66, 139 | 57, 59, 74 |
| The whole drain | 4,000 to 4,200 | 4,000 to 4,200 |

Whether this prevents those evictions is not measured, because the health policy changed at the same time.

**The cost is slower moves where each flush waits and does not compute.** In the simulator, 32 ranges with eleven memtables of 1.9 MB moved in these times, on two seeds:

| The owner's fault, s | Without turns | With turns |
|---|---|---|
| Its disk takes 200 ms | 2.7, 2.9 | 4.9, 5.4 |
| It loses 5% of its packets | 1.3, 1.9 | 2.0, 2.6 |
| It lacks 60% of its CPU | 1.6, 1.7 | 1.5, 1.7 |

Writes were no slower meanwhile. Many large memtables on a fast machine now drain on one core, which was not measured.
