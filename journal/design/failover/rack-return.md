# The return of a rack

## Problem

On 12 machines with TLS and capped disks, the p99 was 3 to 11 s for 28 s from the second in which a rack returned. On 30 machines, `a3f7dc44` stalled writes for 1 to 3.5 s during the 20 s after a partition healed.
The survivors' idle CPU halved, and three of them began to shed load onto the other survivors. A second run on 12 machines had no such stall, so it needs survivors without spare capacity.

## Cause

With three racks, every file from the time of the absence is on two. The return made all of their repairs due at once, on servers that still had 1.5 times their load, and it brought no relief for 10 s or more.
Six local servers showed each part in a survivor's counters, at 2,750 rows/s for each survivor:

| Seconds after the registration | Work | The survivor's CPU without the optimizing compiler |
|---|---|---|
| Before | 6 flushes a second | 0.22 cores |
| 3 to 7 | 400 runs are rewritten, up to 157 a second | 0.53 |
| 9 to 11 | All 300 ranges are flushed, to release the segments on two racks | 0.41 |
| Until 28 | The returned servers have at most 2 ranges each | |

The last row has two causes. One was the quarantine, which a rack's first failure no longer has. The other is lateness: a returned server holds a replica of twice as many logs as a survivor, and receives all the rewritten runs.
So it is the latest replica, which barred it from moves, although only moves lower its share of the replicas. In the simulator, that state lasted for over a minute.

## Changes

`RackReturnScenarioTest` has six simulated servers in which each received byte costs CPU. Its three seeds ran with 1, 1.5 and 2 µs for a byte. These durations are virtual.

| Change | Before | After |
|---|---|---|
| A repair that only adds a rack runs alone, and pauses for four times its duration, up to 2 s. The longest write after the return, in ms, where it was 117, 227 and 323 before it | 351, 775, 1,198 | 131, 312, 402, with the next change |
| **Removed; see below.** A segment that only lacks a rack waits for the ordinary flushes, while the log seals one every 5 s and for up to 60 s. Flushes in the 12 s after the return, where 68 to 71 are usual | 157 to 159 | Under 88 |
| A late server receives moves if its delay is below the median. Moves within 63 s, of about 40 that even out the ranges | 4, 21, 0 | 39, 37, 33 |
| File moves skip the files on too few racks, which they would otherwise copy to the emptier disks of the returned rack. | Not measured | |

The duration of a repair grows with the load of its owner and its holders, so the pause needs no signal of load. A fixed pause would have been too long for an idle server, and too short for a starved one.

Six real servers had one core each, 1,000 clients and no TLS. `f5a03fd9` and the first three changes alternated three times, as two clusters at once. Cells are the highest p99 of a second in the 30 s after the start of the rack, in ms.

| Rows/s | Before | After |
|---|---|---|
| 36,000 | 49, 86, 172 | 41, 29, 376 |
| 48,000 | 81, 59, 196 | 32, 49, 344 |

**These runs do not show a gain.** The survivors were not saturated, because the loopback network is cheap, and the host withheld CPU from the first run before and from both third runs.

On 30 machines, one run of `f1bcb347` had these changes and no quarantine for the rack. Moves began within 2 s of the return, and nine of ten returned servers had about 130 ranges after 13 s. No survivor began to shed load.
**It still missed the target of 1 s.** Every generator had stalls of 3.1 s or more between 6 and 12 s after the return, and some of 9 s. That is the client's request timeout, so we suspect connections that are still in TCP's backoff when the ranges arrive.
The servers' mean write latency was at most 133 ms meanwhile. In the 10 s after those stalls, the longest of the 18 generators with spare CPU was 1.0 s.

## Costs

- A small file waits about ten times as long for its third rack. It has three replicas on two racks meanwhile. A file that takes over 0.5 s to copy loses less, but at least the second concurrent repair.
- The earlier moves stall their ranges. With them, the simulated longest writes rose to 188, 345 and 548 ms.
- An idle server that is late only on its peer port can now receive ranges. Its writes then show a delay, which stops the moves.

Repairs of missing or corrupt replicas are unchanged, as is the release of a segment that has lost one.

## What was removed

The wait of segments for the ordinary flushes is commit `a60bd28f`. With it, `wait-replicated` exceeded its 30 s in `RollingRestartScenarioTest`, so each rack of a restart would have cost up to a minute.
It had shown no gain on real processes, and the test of the longest write passes without it.

## Wrong guesses

- **Cold followers** were a suspect. The 30 machines stalled after a partition, from which the processes returned warm.
- **A burst of moves** was another. The stall began 10 s before the first move to the returned rack.
- **Waiting for a backlog** before pausing the repairs would hold the latency at that threshold, which is the stall to be removed. It was not built.
