# The CPU figures of 0.3.0

The manual has the medians of commit `a74c4a6b`. This entry has each run, and the reasons for the misses. Later commits changed neither the write path nor the storage engine.

## Two methods disagree

The alternating runs used `benchmark/measure-cpu` on a 32-vCPU VM that ran nothing else. Cells are rows per server CPU second, in the order of the runs.

| Run | CPU seconds that the host withheld, of about 5,400 | Equilibrium | Fleet | Fleet with TLS |
|---|---|---|---|---|
| `1a56ca9f` | 276 | 10,198 | 14,169 | 12,451 |
| `a74c4a6b` | 1 | 15,911 | 20,098 | 17,204 |
| HBase | 246 | 2,387 | | |
| `1a56ca9f` | 216 | 11,160 | 14,882 | 12,988 |
| `a74c4a6b` | 1 | 15,373 | 18,526 | 17,522 |
| HBase | 549 | 2,512 | | |
| `1a56ca9f` | 544 | 10,002 | 13,917 | 11,531 |
| `a74c4a6b` | 623 | 13,210 | 15,832 | 13,169 |
| HBase | 60 | 2,871 | | |

The medians give 1.51x in equilibrium, which would meet the target. But the host disturbed all runs of `1a56ca9f`, and only the third of `a74c4a6b`. That third pair gives 1.32x, and 1.14x at the fleet shape.
The ratio of the medians makes TLS cost 7%, but the three simultaneous pairs give 14%, 5% and 17%, so the manual has their median.

We therefore ran both commits and both shapes at once on another VM, with 5 cores for each cluster and 3 for each generator. The second round exchanged the commits' cores.

| Shape | Figure | `1a56ca9f` | `a74c4a6b` |
|---|---|---|---|
| Equilibrium | Rows per server CPU second | 12,742; 13,159 | 16,009; 16,088 |
| | Write p99; get p99, ms | 8.2, 7.2; 30, 19 | 3.4, 5.4; 10, 17 |
| | Client CPU per row, µs | 36; 38 | 36; 37 |
| Fleet | Rows per server CPU second | 17,827; 17,634 | 19,491; 19,304 |
| | Write p99; get p99, ms | 14, 12; 21, 18 | 8.0, 7.7; 12, 13 |
| | Client CPU per row, µs | 40; 43 | 42; 39 |

**We count the target as missed.** `a74c4a6b` is as fast as in its undisturbed runs, and `1a56ca9f` is a quarter faster than before. The host may not explain all of that: in a rehearsal with 6 and 4 cores and only
30 withheld seconds, `1a56ca9f` gave 10,445 and 14,834, with 56 µs in the client. The layout of the cores may matter, which was not tested.

The baseline `0b85ee0` gave 14,732 at the fleet shape against 19,901, in one simultaneous pair on a machine with a load average of 90.

## Unit costs

Three simultaneous pairs ran on that busy machine, with flushes of production size and 80 s to live. Parts are µs per row from async-profiler.

| Figure | `1a56ca9f` | `a74c4a6b` |
|---|---|---|
| Rows per server CPU second | 13,287; 13,809; 12,992 | 15,389; 16,231; 15,736, or 1.18x |
| Flush threads | 4.5; 4.5; 4.8 | 3.7; 3.6; 3.8 |
| Merge threads | 5.5; 5.4; 5.6 | 5.5; 5.6; 5.5 |
| Files: replica threads and the event loop | 9.6; 10.0; 10.7 | 7.0; 7.0; 7.4 |
| Gets, scans and loads | 6.3; 6.4; 6.9 | 6.0; 6.2; 6.1 |

The model and its constants are unchanged, so it does not include these gains. With the simultaneous pairs' rates of a new cluster, it gives 14,423 and 15,780 for day 30.

## Why the model was 17% too high

That error was 10.6 µs per row. Runs of the same load showed these parts:

| Cause | µs per row | Evidence |
|---|---|---|
| [Copies in replaced runs](../design/storage/background-cpu.md#copies-in-replaced-runs) evicted counters | 4.1 after 17 minutes, and rising | Measured, and fixed |
| Scans | About 3 | Estimated from the reads. Ten ranges per server leave five rows per device in a run, too few for key intervals, so a scan reads every run. |
| Append rows, which grow without bound and are rewritten | 1 to 4 | Merge threads took 5 to 6 in these runs, and 10.5 in that one, against 4.8 in the model. |

A new run of 30 minutes, of commit `4d946bec`, saved 16,691 rows per CPU second in its last five minutes. Two new clusters beside it gave 21,095 and 19,527, for whose mean the model predicts 17,600.
It is thus 5% too high, or 1 to 10% with either rate. No run tests the model's reads of old rows, or its second merge.

## The peak of a machine

`OWNER_COUNT=4 RATES='50000 120000 165000 210000' benchmark/probes/run peak DIRECTORY` starts 12 servers on 16 cores, of which four own ranges. Each cell is the highest rate with a p99 within 50 ms.

| Commit | One owner | Four owners |
|---|---|---|
| Before `2ca916dc`, three runs of four owners | 55,000 | Under 120,000; 120,000; 165,000 |
| `f48ce9f4` | 70,000; it failed at 85,000 | None: 156 ms at the first step, 90,000 |
| `a74c4a6b` | 85,000, the highest tried | None: 134 ms at the first step, 50,000 |

The last two runs of four owners say little about capacity. The probe stops at its first failure, which came 35 s after 15 JVMs had started, and the host withheld 400 and 236 CPU seconds in them.
Three times one owner's rate would now be over 255,000 rows/s, or about 13 cores for the servers at their usual cost.

## What stands in the way

A new cluster's row costs 52 µs, and the target for day 30 is 55.6 in all. The model has a base of 46.8, and adds 7.3 for merges, 5.0 for reads, 3.6 for files and 0.6 for scrubbing.
Those additions would have to halve, and [their profile is flat](../design/storage/background-cpu.md#what-stands-in-the-way): the largest part is zstd, at 3 µs, and a faster level stores more bytes.
The [foreground path](../design/runtime/foreground-cpu.md#what-stands-in-the-way) is as flat, in the client and with TLS too.
