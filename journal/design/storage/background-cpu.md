# Flushes, merges and their files: what is left to save

## Problem

The aim was 1.5 times the rows per CPU second of `1a56ca9f` in the equilibrium shape, and 18,000 at day 30. Background work was the larger half of the gap.
**The changes here gain 5 to 12% in that shape, in noisy pairs, and reach neither aim.** Their functions account for about 3 µs per row, or 4%.
Every figure of `01598700` includes a [cache of open files](#the-cache-of-open-files), which was then removed.

All figures are from three servers at 20,000 rows/s, on a 32-core Xeon guest with a load average of 20 to 90. Only clusters that ran at the same time are compared.
Single functions are from async-profiler with kernel stacks, over 26 s.

| Part of `ae2e0066`, µs per row | Equilibrium | New cluster | Limit | What the limit counts |
|---|---|---|---|---|
| Flush threads | 6.1 | 4.1 | 1.8 | LZ4, and one copy from memory |
| Merge threads | 6.4 | 0 | 3.6 | zstd, decoding and one copy |
| Replica and deletion threads | 8.3 | 3.0 | 2 | Checksums and writes of the bytes, three times |
| Event loop: checkpoints, transfers and estimates | 10.5 | 3.3 | 2 | Sending and receiving the bytes twice |
| Reads of runs, mostly for scans | 6.7 | 1.5 | 2 | The system call and the decoding |
| The whole server side | 101 | 71 | | |

The limits are estimates from the same profiles. Nearly all that exceeds them is paid for each file, and the equilibrium shape has three times the files of production.
Commits cost the coordinator's loop 0.2 µs, and its ZooKeeper about 1.5.

## Changes, each by itself

They change different functions, which the profile separates. Each line is one pair.

| Change | Where | Before | After |
|---|---|---|---|
| Holders keep recently used run files open, also while they are recycled (removed) | Opening and closing | 1.52 | 0.15 |
| Checkpoints have varints (format 4) | LZ4 in flushes | 2.48 | 1.88 |
| | KB per flush | 169 | 158 |
| A session's slot has the index of its outcomes, instead of a map | Creating checkpoints | 1.86 | **2.19** |
| The encoding of unchanged outcomes is cached; from the next run | The same | 2.19 | 0.64 |
| Key gaps are in flat arrays, and selected by a histogram instead of a heap | `KeyIntervalBuilder` | 0.75 | 0.42 |
| Sampled items are in parallel arrays | `GarbageSampleBuilder` | 1.21 | 0.93 |
| One bit filter compares a new sample with all older ones | `RunEstimator` | 0.90 | 0.64 |

Together, `01598700` against its parent `6eb61119`, in three simultaneous pairs without a profiler:

| Figure | Before | After |
|---|---|---|
| Rows per server CPU second | 14,402; 14,392; 15,931 | 15,039; 15,764; 17,156 |
| Write p99 on the overloaded machine, ms | 46; 177; 387 | 39; 202; 190 |
| MB on a server, with its logs | 468; 468; 468 | 467; 474; 463 |

Without the cache of open files, three further pairs gave 14,324; 12,693; 12,063 against 14,994; 14,256; 13,149. The machine was saturated in the last, with a write p99 above 1.5 s on both sides.

## Wrong guesses

- **The index of outcomes made checkpoints slower.** The map had visited sessions in the order of their allocation, which the CPU prefetches. A session's outcome is five dependent
  loads, so the remedy was not to touch those objects at all.
- **Flushing five ranges at once**, to share warm caches and wake-ups, seemed to save 5%. But the prototype also flushed a quarter less often, which explains that gain.

## The cache of open files

Commit `ffaee981` is the last version of `OpenFileCache`. It saved 1.4 µs per row in the equilibrium shape. Production would gain an estimated 0.5, because it has fewer uploads, and its reads spread over thousands of files.

- The simulation's check for leaked files needs an instant without any open run. With an expiry after ten idle seconds, 3 of 80 seeds failed it. Closing all files after a second without a reuse left 1 of 60.
- An open file hides its deletion by another program. An upload needed a second path that copies it to a new file, and the tests that delete replicas came to depend on the expiry's timing.

That gain does not pay for a weaker check and a second path, so the cache was removed.

## Not built

| Option | Estimate from the profile | Why not |
|---|---|---|
| One file for the flushes of several ranges | 6 µs in the equilibrium shape, 3 in production | A file would have referrers that commit, merge and move independently. One range could release it before another has committed its reference, an idle range would pin the others' bytes, and each repair or move would copy them all. Young runs would take twice the space. |
| Counting `max-log-size` in compressed bytes, or flushing a range at most once for each commit | Over 12% in the equilibrium shape, and nothing in production | Either only undoes the benchmark's scaling. In production, memory and the replay limit a flush's size. |
| Larger default flushes | 3% | A recovery is linear in the unflushed bytes, and counters are at their target. |
| Staggering flushes | Nothing | Memtables are already half full on average. |
| Checkpoints that hold only the changes since a base | 1 µs more | A recovery would read two runs, and merges would have to carry the base. |
| Keeping a young run under its `recycled` name | 1.4 µs in the equilibrium shape | In production a flush lives for 12 minutes, so it would be renamed anyway. |
| Copying whole partitions in a second merge, without decoding | 1.7 µs at day 30 | Partitions would have to end with each device, which makes directories six times as large. |

## Day 30

The model and its constants are unchanged. `01598700`, which also has datagrams, ran beside `1a56ca9f` once at the fleet shape, and once with flushes of production size
(`max-log-size=8704KiB`, ten ranges per server, 80 s to live).

| | `1a56ca9f` | `01598700` |
|---|---|---|
| New cluster, rows per CPU second | 17,112 | 18,060 |
| `bench model` at that rate | 13,920 | 14,692 |
| Merge threads, µs per row | 7.6 | 6.2 |
| Files: replica threads and the event loop | 14.6 | 10.1 |
| Reads of runs | 5.4 | 4.9 |
| The model with its merges, files and reads scaled by those ratios | 13,920 | **15,300** |
| Rows per CPU second of that second run | 11,920 | 12,593 |

**The model is 17% too high for a run of 30 minutes.** That run of `01598700` had flushes of production size and 160 s to live. It saved 13,420 rows per CPU second in its last five minutes,
against 15,656 predicted, with no wrong answer. The machine's load varied, so the figure is weak, but the profile names two omissions:

- Reads of runs took 9 µs per row, against 0.8. The model has no scans, each of which reads a block of every run whose keys overlap. About 30 increments or appends a second also waited for a read.
  We suspect that the growing append rows, which each flush caches anew, evict the counters from the cache. [They did](#copies-in-replaced-runs).
- Merge threads took 10.5 µs, against 6.2 after two minutes and 4.7 in the model. The model does not rewrite counter and append rows, and the benchmark's append rows grow without bound.

The compilers had fallen to 0.2 µs, as the model assumes.

## Copies in replaced runs

The suspicion about the cache was right, but the cause was not the size of the live append rows. The cache is keyed by run and row, so each flush and each merge adds its own copy of a row.
A copy in a replaced run was more recent than a cold counter, and stayed while the counter was evicted. The cache now lists each run's entries, and a merge thread removes them with their run.

These are three consecutive runs of three servers with flushes of production size and 160 s to live, on a machine with a load average of 80 to 100. Each cell has seconds 300, 650 and 990.
The counts do not depend on that load. The times do, so the last line is a control.

| Figure | `2ca916dc` | A sweep (`d33a26cd`) | Lists by run (`01bfb7d0`) |
|---|---|---|---|
| Loads a second, for 1,000 increments and appends | 59; 86; 93 | 13; 14; 34 | 15; 14; 37 |
| Reads of runs a second | 449; 624; 709 | 320; 341; 382 | 326; 319; 375 |
| Gets, scans, loads, their I/O and the cache, µs per row | 7.4; 8.5; 10.1 | 5.6; 7.3; 8.2 | **5.5; 5.4; 6.0** |
| Of that, the cache's upkeep | Not separated | 0.8; 2.4; 2.5 | 0.6; 0.8; 0.7 |
| Sending replies, µs per row | 4.0; 3.5; 3.8 | 3.8; 4.0; 3.9 | 4.0; 3.7; 3.9 |

**The first design was a sweep** of the whole cache, whenever a sixteenth of it was new. We expected it to be rare, but a few large append rows make that much in two seconds. It then visited 100,000 counters
to find them, which cost half of the gain. The lists cost 40 bytes for each entry, so the cache holds about an eighth fewer counters.

**The lists first were `HashSet`s, whose tables never shrink.** A run that had once filled the cache and kept one hot entry retained its whole table, outside the cache's weight. After 200 such runs, a cache of 8 MiB
held 7.6 to 7.8 times its capacity. With fastutil's set, which shrinks, it holds 1.03 times. A put that also evicts costs 830 to 920 ns instead of 660 to 760 ns (three alternating runs, CPU time).

A run with 45 s to live has ten loads a second, probably for false positives of Bloom filters. Its cache does not fill, so that shape gains nothing.
The rise at second 990 is probably the shape's own: each server has one range of 100,000 counters, and its merge needs two copies of them, which exceed the cache.

| Not built | Why not |
|---|---|
| A merge removes each input entry as it copies it | Until the merge is installed, an increment would have to read the run. |
| An own LRU list with a chain for each run | It needs no background task, but the event loop's reads would share its lock with merge threads. |

## Erasure coding

No benchmark on three servers codes a run, and the model has no term for it, although every row of a larger cluster is coded. Ozone's encoder looks each byte up in a table, once for each parity shard.
The figures are MB of data shards per CPU second, on the same busy machine.

| Encoder | Arithmetic alone | `computeShards`, three parity shards | One lost shard |
|---|---|---|---|
| Ozone's | 290-580 | 380-450 | 1,120-1,260 |
| One table of integers for all three parity bytes | 910-1,360 | | |
| **Horner's rule on words, which C2 vectorizes** | 2,130-4,410 | 1,800-2,430 | 4,890-6,110 |

That is 0.8 against 0.15 µs for a row of 318 bytes. With C1 alone, the new loops are still twice as fast. A test compares them with the library's for each choice of six shards.

## What stands in the way

A new cluster's row costs 55 µs, and the target for day 30 is 55.6 in all. Its files, merges, reads and scrubbing add 15 to a base of 50.
Of a flush and a first merge, 5 µs are the codecs. The rest has no part above 1.5 µs, which is the sync of three replicas.

## The timeouts of `MarkShortageScenarioTest`

They were blamed on recycled files. The scenario's 26 KiB for memtables hold fewer than two chunks of 16 KiB, so each put of its burst needs a flush of its own. Each line has 200 seeds.

| Variant | Flushes | Mean time of the burst, s | Seeds beyond the timeout of 20 s |
|---|---|---|---|
| As it is | 1,050 | 15.0 | 3 |
| Without recycled files | 1,050 | 14.8 | 7 |
| Chunks of 1 KiB | 289 | 0.2 | 0 |

A real server has at least 2,000 times that memory, so neither the product nor the test was changed.
