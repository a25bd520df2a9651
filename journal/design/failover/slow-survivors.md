# A rack's ranges on a slow survivor

## Problem

The release `1a56ca9f` and main alternated on the same 30 virtual machines, at 200,000 rows/s. A rack of ten was cut off at about second 96.
Main opened the ranges sooner, after a median of 2.0 s against 4.9 s in the first pair, but its first two runs stalled puts for longer. Times are in seconds.

| | Release | `42d03483` | Release | `2d0a8660` | Release | `354890b8` |
|---|---|---|---|---|---|---|
| Longest stall of the rack's puts | 2.7 | 5.3 | 3.9 | 5.0 | 3.7 | 3.1 |
| Slowest get of its ranges | 7.9 | 17.5 | 9.7 | 10.4 | 12.2 | 4.1 |
| Worst stall or get of other ranges | 1.9 | 4.3 | 2.6 | 7.2 | 4.4 | 3.1 |
| Most ranges that a survivor gained, if its host withheld over 30% | 77 | **346** | No such host | **276** | 0 | No such host |

So main was worse in two pairs and better in the third, and the outcome follows the last row. No run in this table has the change below.

## Cause

Shedding empties the machines that lack CPU, and an empty server has a normal delay. [A rack's loss restores such a server](even-spread.md), and gave it two shares of every log.
The slowest machines therefore recovered the most ranges.

| `42d03483`, the 13 s after the eviction | Withheld CPU | Earlier incidents | Ranges before and after | Idle cores |
|---|---|---|---|---|
| node11 | 34% | Evicted as slow, and shed again | 0, 346 | 0.19 |
| node18 | 55% | Shed twice, and was still shedding | 0, 212 | 0.13 |
| node6 | 11% | Shed once | 0, 351 | 0.47 |
| A usual survivor | 5 to 29% | None | 244, 340 | 0.25 to 0.6 |

- **The recovery was not the stall.** No fence took over 0.5 s. node11 opened its last range after 4.4 s, because it read its logs in 17 passes instead of 10, and the stall lasted 12 s more.
- **The slow puts were a minority.** From second 99 to 109, the rack's writes had a median of 35 to 156 ms and a p90 of 0.8 to 3.0 s. node11 and node18 had 23% of those ranges. Most other servers answered the probe within 0.2 s by second 101.
- **The slow gets waited for node11.** For each second from 95 to 111, its start plus its slowest get is second 112.5 to 113.4. node11 was evicted at 110.9, and its ranges were open again at 112.7. Only some gets waited that long, because the median generator's slowest took 14 s.
- **The coordinator reacted after 13 to 15 s**, and the eviction then stalled other ranges for 2 s.

The benchmark attributes a write to its owner at the start of a watch, and the probe had no row on the emptied servers. So these attributions rest on timing and on shares.
In the run of `2d0a8660`, the four emptiest servers gained 208 to 276 ranges, and the others about 84. All four later shed load. One had only 11% withheld, and still a probe of 2.6 s, so the size of the gain matters too.

## Reproduction

Four servers ran as processes on a busy machine, with 2,000 clients and no shedding. One was killed, and a survivor was then stopped for 55 of every 65 ms, for 16 s. Both commits ran at once, one time, at 14,000 rows/s.

| The killed server's ranges, s | `1a56ca9f` | `2d0a8660` |
|---|---|---|
| Longest stall of puts; of counters | 2.9; 8.8 | 3.3; 12.0 |
| p99 of writes | 10.0 | 14.7 |
| Slowest get | 9.1 | 4.8 |

One starved survivor thus suffices with either version. Main's writes were worse, and its gets better, which one pair cannot establish.
With a pause of 20 of every 30 ms at 20,000 rows/s, the p99 stayed under 0.35 s after the recovery, so the collapse is abrupt.

Counters in the starved server's schedulers showed 3 to 7 iterations of the loop in a second. The write scheduler ran for 7 to 28% of the time, because a slice ends after 40 ms however long the iteration was.
It refused up to 1,800 batches in a second. We did not profile the rest of the iteration.

## Change

`3f5ac55d` gives one share to a server that the coordinator's term has evicted as slow. That identifies the slow receiver of the last row in both bad runs.
In `SlowServerTest`, such a server recovered 121 ranges, and now at most 100, at a mean of 150. The model says nothing about stalls.

**It does not suffice.** One run of that commit on the machines stalled the rack's puts for 4.8 s, its gets for 14.7 s, and other ranges for 12.5 s.
A server with 39% withheld had been emptied by shedding alone, went from 0 to 318 ranges, and was evicted 19 s after the rack. That agrees with the cause, and with the first open item below.

| Rejected | Result of `rackLossAfterShortDelaysSpreadsOverTheSurvivors`, whose limit is 168 ranges |
|---|---|
| One share for every server | 4 of 8 cases fail, with 169 to 188 |
| One share after any two incidents | 3 of 8 cases fail, with 169 to 188 |

That test prefers even counts, because its delays are short and independent of the load. On the machines, some hosts were slow in several runs.

## Wrong guesses

- **Read slots.** A freed slot is used only in the next iteration, which permits 16 or 32 reads from runs in each. But the slots ended only one of about 50 slices on the starved server. Only a fifth of its gets waited for a run, so this may still apply to larger tables.
- **Silent holders, the pacing of routes, datagram timeouts and the compiler's priority** were suspected. None explains why the slow gets ended with one eviction. We did not test them one by one.

## What remains

[A saturated server](../server/overload.md) has since examined points 2 to 4.

1. A server that had only shed load, like node18, still took two shares. Its [CPU pressure](cpu-pressure.md) now limits its share.
2. Why single gets waited 17 s on node11, whose counters waited at most 5.7 s, is not known. A get that is refused joins the end of the queue again, which would give such a tail. The reproduction did not show it on main.
3. node11's datagram thread was almost idle from second 101 to 104, and its TCP relay was busier. Clients repeat a late datagram on TCP, which costs a saturated server more.
4. The limit on a write slice deserves a paired run without it.
