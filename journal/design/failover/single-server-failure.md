# Where the time goes when one server fails

## Problem

On 30 machines at `454c1150`, a SIGKILL stalled puts for 3.1 s and other ranges for 4.2 s, although every new owner had fenced the log within 0.4 s.
A slow disk and late packets each stalled ranges a second time, 10 s later. The figures below are from the logs of that run.

| Symptom | Cause |
|---|---|
| Other ranges stalled for 2.4 to 4.2 s after three of four evictions | Holders of the dead server's runs got 12 ranges and the others 5. In those three evictions, some of the former were machines that were already 70 to 75% busy. They lagged for 8 s, while their gets took 0.4 s. |
| Up to six owners read the log twice, for 0.3 to 0.6 s more | Their records exceeded an estimate, although the pool was nearly empty. |
| Six servers served the log, not eight | With three racks, the pairs of followers overlapped. |
| Every writer met the slow server again after 10 s | Its suspicion had expired. |
| Single puts stalled for 3.5 s before the slow disk's eviction, and for 3.1 s after the late server's return | By their timing, balancing moved ranges from the first and to the second. The late server's 700 ms were probably below five times the usual peak latency. |

Each recovery now logs its steps. After a power cut at `facf5ed9`, with equal shares and one read:

| Step | Fastest owner, ms | Slowest, ms |
|---|---|---|
| Detection | 600 | 600 |
| Fence | 21 | 135 |
| Reading the log | 680 | 985 |
| Estimating session memory, and opening the store | 60 | 280 |
| Replay | 25 | 114 |
| Flush | 76 | 598 |
| Commit, and pending records | 20 | 240 |

A holder spent 30 to 90 ms on loading, 310 to 580 ms on scanning and 20 to 200 ms on sending. On a faster machine, a scan of 18 MB takes 10 ms of CPU
for one reader and 65 ms for all 29, so copying and compressing the pages dominates. Uncompressed pages would cost these networks more.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Who recovers how much? | Equal shares, reduced in proportion above the median latency | Excluding busy servers: when all are busy, a few would take everything. |
| Records above the estimate | The reservation grows into free memory | A larger estimate: ten logs of a rack would no longer be read together. |
| Which follower serves a segment? | The one with the least work, newest segment first | Half from each follower: it doubles the loads, and adds no holder. |
| A slow holder | Another is asked at three times the median segment's time | A fixed delay: earlier ones expired on cold or busy holders, and doubled their work. |
| When does a suspicion end? | After 10 s without a late probe. A probe does no I/O. | Creating a file: by calculation nine probers would saturate a disk of 30 IOPS. So an idle slow disk is still used again. |
| Balancing | No move to a server that others find late, and none from one that finds its own disk late | Shedding its ranges: each move waits for that disk. |
| Background I/O on a busy event loop | The scheduler's window includes the loop's delay | A fixed 15 ms: an iteration took up to 100 ms after a restart and started one write of 512 KiB, far below the minimum rate. |
| Pending records on a busy event loop | A slice lasts an eighth of its wait, from 1 to 10 ms | A fixed 1 ms: one server needed 5.6 s from its last flush to its last open. |

## Result

One power cut each, on the same kind of machines. The last run also has waiting reads and cheaper credits, so it isolates no change.

| Commit | Puts, s | Counters | Slowest get | Other ranges | Reading the log | Location requests per client |
|---|---|---|---|---|---|---|
| `0a8c7102` | 1.4 | 2.9 | 2.7 | 1.6 | 0.9-1.1 | 1.8 |
| `facf5ed9` | 1.3 | 3.2 | 2.4 | 1.6 | 0.7-1.0 | 1.9 |
| `d417ff68` | 1.3 | 1.6 | 1.8 | 0.8 | 0.4-0.6 | 1.0 |

After a restart of all servers, the median one opened its last range 7 s earlier at `d417ff68` than at `facf5ed9`. The longer slices came later.

## Not built

- **A separate read for counter ranges.** By calculation it saves them 0.5 s, but gets would wait longer, and they have the same target.
- **Opening stores during the read** would save 0.1 to 0.3 s. It takes session memory before replay memory, which can deadlock.
- **Reads before the flush.** They could see an uncommitted tail that a later recovery drops.
