# Expensive workloads

## Problem

An expensive workload may harm only itself: no eviction, crash or wrong answer, and another table's p99 within 100 ms beyond the linger.
Five workloads were chosen by reading admission for steps, queues and memory without a bound.

Each figure is one run of `bin/rowshard-check stress` on a shared machine with 32 cores, whose one disk served all nodes. The load average
was about 100 before and 20 to 65 after, so the table overstates the gains. `IDLE` had a p99 of 15 ms at the higher load.

| Scenario | Probe p99 before, ms | After, ms | Iterations before | After |
|---|---|---|---|---|
| `SHORT_LIVED_CLIENTS` | 1,325, and a server crashed | 166 | 88 | 89 |
| `WIDE_PUTS` | 1,300 | 174 | 99 | 180 |
| `LARGE_CELL_APPENDS` | 1,082 | 317 | 514 | 1,695 |
| `LARGE_ROW_READS` | 267 | 97 | 1,679 | 2,641 |
| `TABLE_CHURN` | 152 | 155 | 6 | 9 |

Causes were found with stack samples of the event loop, and the CPU time of each of its tasks.

## Outcomes that nobody acknowledged

Only a client's next batch for a range acknowledged its outcomes there. 88 closed clients left 176 MiB in one range. Each flush copied them
into a growing buffer and then into an array, and the heap ran out.

- One range's outcomes are now bounded, and its checkpoint is allocated once. Alone, that would refuse the range's increments for 10 minutes.
- Clients therefore send `Acknowledge` after every 256 KiB of outcomes, and when they close. Naming the ranges would need a table of up to
  60,000 entries in each client, so the server visits all its ranges, in steps. An idle timer would double the requests of sparse writers.
- The acknowledgement is logged, in the existing record format. A recovery would otherwise restore outcomes of closed clients.

## Steps of one mutation

- A hash table of 1.6 million cells took most of the samples of `WIDE_PUTS`. Versions above 2 MiB now get a sparse index, which needs only
  a sequential pass over the headers. Its samples fell from about 950 for 106 puts to about 125 for 159.
- Validation compares eight bytes of a name at once: from 278 samples to 190, for the same puts. Validating in several steps was rejected,
  because under overload the task's timeout could end every attempt before its last step.
- An increment of 65,536 columns takes about 21 ms. A probe needs several iterations of the loop, and can meet such a step in each.
  With a pause after repeated overruns, the p99 went from 591 to 348 ms and the iterations from 120 to 88, both with the sampler.

## The log is a FIFO queue

The log pool measures a client's demand by its request bytes, but an append of four bytes logs a 9 MiB cell. Several such records could be
ahead of each probe. With `LargeRecordWindow` the p99 went from 1,032 to 413 ms, with the sampler. A pause of three times the commit
latency gained nothing measurable: 325 ms for the appends and 224 ms for the puts, at a load average of about 70.

## Large rows and many ranges

- The queue for the memory of large-row reads was FIFO, with 32 entries for the server, so one range's readers had another's refused.
  Ranges now take turns.
- While eight flushes ran, `Flusher` searched all requested ranges for a closing one, on each request. For 2,000 ranges the longest
  simulated step fell from 20 to 4 ms. `TABLE_CHURN` has too few ranges to show that.

A wrong guess: probe latencies of 0.7 to 2 s in `LARGE_ROW_READS` looked like a stalled server. The benchmark's own JVM took up to 450 ms
to reach a safepoint while its heap grew. With a pre-touched heap and the same servers, the p99 fell from 1,334 to 125 ms.

## The loop's CPU time in large mutations

With data in tmpfs and the thread's CPU clock, a wide put took 24 ms to validate and 12-23 ms to copy, the next increment 15 ms to index it,
and a large append 10 ms. A put that waits for `LargeRecordWindow` is now validated in the background meanwhile. The median of the scheduler's
slices above 3 ms fell from 44 to 16 ms, but the probe's p99 only from 267 to 216 ms, in one cold run of 5 s each.

## Table churn is bound by syncs

Four servers on one disk made 21,700 syncs of over 10 ms in 28 s, two for each replica of a tiny run, and the p99 of slow log writes was 81 ms.
The loops used a third of a core. In tmpfs the scenario ran four times the iterations, with a p99 of 66 ms.

Publishing replicas in batches, one at a time and with one sync of the directory, showed no gain at a load average of 35-50, and was dropped:
the p99 was 136, 77, 76 and 93 ms with it, and 93, 90, 216 and 68 ms without. Charging syncs to the holder's rate was not tried;
by calculation it adds seconds to a recovery on a congested disk.

## What remains

- A mutation is one log record, so other requests wait for up to 16 MB to be copied, replicated and synced.
- Logging only the suffix of an append to a stored cell is unsafe by itself: the cell can expire, and be compacted away, before the replay.
- The first append after each flush rewrites its whole cell. The machine wrote about 20 GB during one run of `LARGE_CELL_APPENDS`, and flushes
  share the disk with the log. Storing suffixes in runs would remove that traffic, but changes the run format.
- Clients that crashed with large outcomes could still stop one range's increments; see [session-memory.md](session-memory.md).
- A second run of `SHORT_LIVED_CLIENTS` after the fixes, at a load average of about 100, had a p99 of 447 ms and a maximum of 1,451 ms for the
  probe's increments, but a p99 of 162 ms for its gets. The cause of that difference is not known.

## The scenarios and their figures, at commit c903d366

`bin/rowshard-check stress [SCENARIO...]` shows whether an expensive workload harms anyone else. Each scenario starts a new local cluster
of four servers and runs beside a probe: 200 increments and 40 gets per second on another table, with a linger of 5 ms. The command
takes 4 GiB and an otherwise idle machine. It exits with 1 after a wrong answer, a crash, an unplanned eviction, or a missed target of `StressScenario`.
Scenarios with a fault have no probe.

| Scenario | Workload |
|---|---|
| `BILLING_REPLAY` | Eight clients each send 150,000 keyed increments to random ones of 16 million stored counters. |
| `BULK_LOAD_KILL`, `BULK_LOAD_PAUSE` | Two clients with `BLOCK` write 1 KB rows as fast as they can. One server is killed, or paused for 10 s. |
| `BURSTS_KILL`, `BURSTS_PAUSE`, `BURSTS_THROTTLE` | Four clients with 1 MiB buffers write bursts of 3 MB. One server is killed, paused for 10 s, or stopped for 400 ms of every 500 ms. |
| `FLEET_OUTAGE` | The fleet's clients, ranges and rate for each server, with uniform keys. All nodes are killed, and started 15 s later. |
| `IDLE` | The probe alone for 20 s: the control for the machine's own latency. |
| `LARGE_CELL_APPENDS` | Eight clients append four bytes at a time to 32 cells of 9 MiB, more than the memtables of their two ranges hold. |
| `LARGE_ROW_READS` | 64 clients get rows of 8 MiB and 64 scan rows of 512 KiB, while another gets rows of 300 KiB from a third table. |
| `MANY_RANGES_OUTAGE` | 12 clients write 500 rows/s each to 60,000 ranges. All nodes are killed, and started 35 s later, so deadlines pass. |
| `NEW_COUNTER_COLUMNS` | One client sends 50,000 increments, each of which adds a column to one row. |
| `SHORT_LIVED_CLIENTS` | Eight threads each connect a client, increment 65,536 columns in each of four rows of one range, and close it. |
| `SUSTAINED_OVERLOAD` | Each server is pinned to one core. 16 clients with `BLOCK` raise their rate of 1 KB puts to the peak, then offer three times that for `--overload-seconds` (300). |
| `TABLE_CHURN` | Two clients each create a table of 2,000 ranges, write, flush and read every range, and drop the table. |
| `UNREAD_RESPONSES` | 300 clients request a 1 MiB row twice a second and read no response. Another gets a small row of that range. |
| `WIDE_COUNTER_ROW` | One client sends 200,000 increments to single columns of a row with 1,440 counters. |
| `WIDE_PUTS` | Eight clients each put 1.6 million columns (16 MB) into a row, and then increment a counter of that row. |

| Figure | Definition |
|---|---|
| `failed_in_unaffected_ranges`, `max_block_ms` | Failed rows of the ranges that other servers owned before the fault, and the longest `write` call. |
| `outage_ms`, `max_latency_ms` | From the kill until the last range opens, and the longest time from a write's scheduled call to its outcome. |
| `usual_`, `down_` and `recovery_` with `cpu_ms_per_s`, `requests_per_s` | CPU time of the clients' I/O and callback threads, and their write, map and probe requests: before the kill, until the restart, and until the last range opens. |
| `normal_after_s`, `recovered_p99_ms` | From the last range's opening until each second's p99 stays within twice `usual_p99_ms`, and the p99 from 10 s after that opening on. |
| `overload_percent_of_peak` | The saved rate during the overload, against the best 20 s of the search for the peak. |
| `before_p99_ms`, `after_p99_ms` | The latency at a quarter of the peak: before the overload, and from 10 to 20 s after it. |
| `probe_`, `small_get_`, `other_get_` | Latencies beside the workload. The probe's count from the scheduled time, minus a write's linger. |

## Filters, batches, compound mutations and snapshots

Nine scenarios cover these. None crashed or evicted a server, failed a call or gave a wrong answer, but four found starvation. Simulated figures are of one seed.

| Fault | Change | Before | After |
|---|---|---|---|
| A delete of a column range merged the whole row, on the loop if it was in a memtable. | Seek by the sparse or the column index | 19 deletes in 100,000 columns, simulated: 2,651 ms in a memtable, 70 ms in a run | 1.7 and 5.5 ms |
| A compound mutation kept four sorted maps. | One sort, then indexes | A simulated step of 20,000 increments: 28 ms | 10 ms |
| A batched get returned after 250 ms, and its client sent the 10,000 columns again. Decoding them took 60% of the loop, outside the scheduler. | The batch waits as long as its client, and columns stay encoded until their turn. | 196 and 501 batches in 20 s | 1,236, with the priority below |
| Only a large put that had to wait was validated in the background. | Each waits for that, for at most 250 ms. | `WIDE_PUTS`: p99 147 ms | 106 ms |

A range delete still counts the columns that a memtable has deleted in a run. A consumer that always deletes from the start of a row is therefore rejected after 65,536 deletes without a flush.

### Long scans

Foreground reads bypassed the holder's scheduler, and a read slot times out after 50 ms, so every scan had its fetch in the disk's queue. Simulated, with 64 filtered scans on disks of 125 MiB/s:

| Large reads in flight | Live p99, with a linger of 20 ms | Share of the disks that scans get |
|---|---|---|
| Unlimited | 932 ms | 99% |
| 2 MiB | 130 ms | 98% |
| 1 MiB | 81 ms | 90% |
| About 1 MiB, plus 128 MiB/s of the loop's delay (chosen) | 81 ms | 71% |

The last term is for checkpoints during a recovery, when a loop runs few iterations; that case was not measured. The background rate was rejected on paper: it starts at 128 MiB/s on any disk.
Reads that waited in the window looked late, and half of them were hedged. Large reads now have their own median, by length; the first wave of a burst is still hedged.

## Noise and faults on a shared machine

`nice` changed nothing, because each node has its own session and so its own scheduling group. `/proc/PID/task/TID/schedstat` showed that the loops waited longer for a core (34 s) than they ran (26 s).
With a nice value of -10 for those groups, they still waited an eighth to two fifths of their running time. One run each, at a load average of 56 to 140:

| Probe p99, ms | Ordinary priority, shared disk | Raised priority, tmpfs |
|---|---|---|
| `TABLE_CHURN` | 323; 135 | 82 |
| `LARGE_CELL_APPENDS` | 384; 212 | **102** |
| `WIDE_PUTS` | 359; 315 | **106** |
| `SNAPSHOT_CHURN` | 426; 497 | **170** |
| `WIDE_ROW_MUTATIONS` | 1,061; 419 | **260** |
| `BATCHED_GETS`; its cold gets | 484; 250 | 98; **113** |
| `LARGE_ROW_BATCHES`; its cold gets | 399; 229 | 61; **262** |
| `BILLING_REPLAY` | | **101** |

The left column is partly of older commits, and tmpfs hides what a disk adds. A record of 16 MB takes 60 ms to compress, replicate and commit even there, and every later write waits for it.
Only records that span several groups would remove that. A compound mutation of 60,000 steps costs the loop about 70 ms in all, and a probe can meet one on the owner and on each follower.

At a load average of 15 to 25, commit `e1ada3fa` gave 96 ms for `WIDE_PUTS`, 53 ms for `TABLE_CHURN` and **123 ms** for `LARGE_CELL_APPENDS` on the shared disk.
In tmpfs it gave 80 ms for the puts, 83 ms for the appends and **164 ms** for `SNAPSHOT_CHURN`.

`SUSTAINED_OVERLOAD` for 30 s saved 96% of its peak on both `c903d366` and `e1ada3fa`, and **86%** on a commit between them at a load average of 41. The probe's longest write rose from 0.4 s
to **4.2 and 4.3 s**, and its p99 from 215 ms to 570 and 1,745 ms. We suspected the changes to credit requests and to admission's poll between those commits.
Alternating runs on an otherwise idle machine do not support that guess: the only long stall was on the older commit. Its cause is still unknown.
The peak fell from run to run on both commits, so these runs do not settle whether it changed.

| Commit | Probe p99, ms | Longest probe write, ms | Peak, 1,000 rows/s | Saved, % of the peak |
|---|---|---|---|---|
| `c903d366` | 229, 424, 221 | 382, **2,768**, 380 | 367, 337, 271 | 95, 116, 104 |
| `14c35023` | 214, 227, 248 | 331, 369, 428 | 319, 307, 276 | 100, 95, 95 |
