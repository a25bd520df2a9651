# Slow disks and repeated work

## The problem

With every disk at 8 MiB/s, four servers saved 4,500 rows/s at first and nothing after 30 s. Beside a backfill on disks of
125 MiB/s, live writes had a p99 of 4 to 9 s, and four of five runs evicted a healthy server. On 30 machines, one run with
faults restarted 1,500 flushes. The simulator showed none of this, because its disks had a latency but no bandwidth.

Three causes add up. The log was bounded by memory, so it queued seconds of work in FIFO order. A call timed out after 5 s in that
queue, and its repetition joined the same queue. Flushes, merges and replay reached each disk unpaced, from up to nine owners.

## Decisions

| Question | Chosen | Rejected on paper |
|---|---|---|
| How much may be uncommitted? | 512 KiB plus 60 ms of the recent commit rate | Halving at a latency target collapses when the latency has another cause. A fixed size suits one disk only. |
| When does a call time out? | When neither the oldest call nor a probe of the disk completes for 5 s | Counting any response hides a stalled disk behind its barriers. |
| When does a flush leave a holder? | When a probe that bypasses the holder's queue is late too | The lateness of a write now measures mostly that queue. |
| What limits background work? | A rate, and 15 ms of it plus one iteration of the event loop in flight | A window alone protects a slow disk, but not a slow network in front of a fast one. |
| What lowers the rate? | Any local append over 50 ms, or the first remote acknowledgement of the holder's own log | Latencies that owners report include their own congestion. |
| What is the minimum? | 16 MiB/s plus the rate of appends | With a constant, a backfill's log starves its own flushes. |
| When is a stall a server's own? | At five times the upper quartile of the servers' latencies | The median is low while a load saturates only the slower third. |

## Measurements

`DiskBandwidthScenarioTest` with larger parameters: four simulated servers, one seed. *Rate* is the saved bytes over those that the
disks sustain at six writes for each, so it exceeds 1 while memtables grow.

| Version | Disks | `memory` | Backfill rate | Live p99 with a linger of 20 ms |
|---|---|---|---|---|
| Before | 24 MiB/s | 1.5 GiB | 1.63 | 4.19 s |
| Before | 24 MiB/s | 96 MiB | 0.82 | 3.15 s |
| Scheduler only | 24 MiB/s | 96 MiB | 1.12 | 1.34 s |
| Scheduler and window (256 KiB, 40 ms) | 24 MiB/s | 1.5 GiB | 1.43 | 0.62 s |
| Before | 125 MiB/s | 384 MiB | 0.92 | 1.40 s |
| Scheduler and window | 125 MiB/s | 384 MiB | 0.99 | 0.21 s |
| The same; a due group waits at most 20 ms for a commit | 125 MiB/s | 384 MiB | 1.01 | 0.19 s |

Overloaded at 8 MiB/s, the rate in each 5 s was 1.11, 1.20, 1.40, 1.39, 1.00, 0.71, 0, 0, 0 before, with 19 timeouts of a log. With
the scheduler and the first window it stayed between 1.01 and 1.80, with none.

On 30 separate machines under the fault schedule, failed flushes fell from about 1,500 to 40, and switches from 800 to 463.

## Uneven followers

In that run, servers received 8 to 54 MB/s under a steady load. The ring was ordered by a hash, and owners skip racks that they already
use, so the busiest of 30 servers in three racks held 3.25 times the mean number of replicas. `ServerRing` spaces each rack evenly: the ratio
is 1.0 with equal racks, and at most 1.5 after one server's loss. Ranking only live servers keeps it even, but shifts some copysets at each change.

## Wrong guesses

- We expected the window to cost nothing while disks are fast. With three runnable threads for each core, commits are slow with any window:
  30 ms cost a bulk load a quarter of its rate (197,000 against 265,000 rows/s, one short run each). We chose 40 ms, and gave small writers
  eight windows instead of three. That load was not measured again.
- A request's first steps run before the scheduler counts its bytes, so bulk requests passed as small ones. The scenario's live p99 was 176 to 276 ms,
  depending on the seed. Counting them gave 132 to 147 ms on six seeds, at a backfill rate of 1.11 instead of 1.28. A window of 50 ms gave 149 to 167 ms
  at 1.13. We chose 60 ms, which gave 166 to 191 ms at 1.23. All of this is simulated.
- Cancelling an abandoned segment first failed its running write too. The owner then never learned how long that stall had lasted, and
  switched 36 times instead of twice under stalls that all servers have. Only queued groups are dropped now.
- All uncommitted bytes first counted against a bulk writer. Once commits are slow, small writers fill the window by themselves, and
  would starve it. Only bulk writers' bytes count now.
- The window first lowered the limit of the log's memory pool. One record of 9 MiB then blocked small writers as well.
- With 30 ms of background work in flight, repairs on a disk of 32 MiB/s delayed an append by 211 ms; with 15 ms by 102 ms, and
  without a scheduler by 1,000 ms.
- A fifth of that disk seemed idle, and we blamed repeated halving for one delay. Ignoring older samples changed nothing: the fifth
  was the zero-filling of new spares.
- Pre-writing first retried a replica with a running append at once, and paid 1 MiB of the rate for each attempt. Under continuous appends
  no spare was pre-written, and a stalled disk caused 280,000 events in 2 s. It now skips busy replicas, and otherwise waits for the disk.
- Merges could use half of the disk's reserve. Each retry of one that did not fit made three disks full for up to a second, and the cluster
  refused writes that it had space for (`DiskSpaceScenarioTest`, seed 2 at commit `19c7d19`). Stopping merges at the reserve did not end the
  flapping: a disk that had recovered pre-wrote its replicas until it was full again. With both stopped, disks became full 48 times in two seeds instead of 228.

## The resulting schedule

A holder starts appends, fences and small foreground reads at once, and large ones in a [window](../server/expensive-workloads.md#long-scans). Other work shares one rate, by these weights among the busy classes:

| Replay and its flush | Flush | Repair | Merge, background read | Scrub, zero-filling |
|---|---|---|---|---|
| 32 | 16 | 4 | 3 | 1 |

The rate halves in each 100 ms in which an append took over 50 ms on the local disk, or on the network to both followers of the holder's own log.
Otherwise it rises by a quarter. Its minimum is 16 MiB/s plus the rate of appends. There, zero-filling stops and the scrub is 16 times slower.

| Owner's work | Leaves a replica |
|---|---|
| Any | That fails, or for 5 s completes neither the oldest call nor `AwaitProgress` |
| Log | That lags the other two, by 30 to 150 ms. It waits longer while two replicas of recent groups were slow too. |
| Flush | That lags three times as long, in a write and then in `AwaitProgress`, if healthy servers can replace it |

A server keeps up to three connections to a peer: one for the log, one for fences and foreground reads, and one for bulk transfers.
