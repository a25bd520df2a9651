# Compaction, caching and large rows

## Problem

A range flushes about 500 KB every 35 seconds. Each rewrite of a row costs 6 to 11 µs of CPU, and each run that a read must visit 0.35 ms.
The first policy merged any ten runs of similar size. With a time to live of 30 days it would have rewritten a row 4.5 times, in 12 times
the ranges, with a sixth of the stored data expired. Ten overwrites took 8.1 times the live size, deletes freed nothing, and one late replica
restarted a whole merge.

## Fan-in

With overlapping keys, on flushes of 450 to 550 KB. Each cell is rewrites per byte, then the mean and the highest run count.

| Fan-in | 50 flushes (half an hour) | 2,500 flushes (a day) |
|---|---|---|
| 4 | 2.45; 3.5, 7 | 5.31; 7.0, 14 |
| 6 | 1.40; 4.6, 8 | 3.53; 9.1, 17 |
| **10** | 1.00; 6.6, 13 | 2.75; 12.4, 24 |
| 16 | 0.96; 8.4, 17 | 2.87; 18.1, 30 |

Ten saves 2.6 rewrites against four. Runs with disjoint key intervals cost a read nothing, so the fan-in rises to 64 as the measured overlap falls.
A window of 36 hours has 3,700 flushes, which then take two passes and leave 80 files per range. Levels follow from sizes and are not stored, so
splits and uneven flushes need no rule.

Those 80 runs were 18 KB of coordinator heap per range as protobuf messages, and are 5 KB packed. Ranges are admitted at that size. In case
manifests grow further, each heartbeat's response has a budget of runs per range, from which the window count and the fan-in follow. It
depends on the number of ranges and not on their runs, so it does not oscillate.

## Garbage

Each run samples the 128 rows with the least key hashes, so two samples show how much of the older run the newer one hides. A merge is due at a
quarter, in bytes before compression. A third would allow 2.2 times the live size for JSON, because the newer copies are LZ4 and the live ones zstd.
Ten random overwrites of 5,000 rows took at most 1.40 times the live size, for 2.4 rewrites (`CompactionTest`).

A matching first column alone would take each change of a wide row for an overwrite of all of it, and rewrite the row at every flush. The
estimate is therefore scaled by the versions' cell counts.

## The model

Unit costs come from profiles of three servers on a busy machine, with flushes of the real size. Each profile is scaled by the time of the replies' `send`,
which is 10.5 µs per row where a new cluster takes 57.

| Unit cost | Source | First estimate |
|---|---|---|
| A merge pass, 5.1 µs per row | Two runs of the equilibrium shape with 5 ranges per server: 3.5 in the merge's thread, and the rest I/O | 7 |
| Copying a block saves 1.8 µs per row | zstd's share in those runs | 2 |
| Creating a file, 2.6 ms; deleting it, 1.1 ms | The fleet shape, without and with expiry | 1.75 together |
| A run read, 0.35 ms | 0.3 to 0.4 in those runs | 0.35 |
| Probing one file's cached indexes, 3 µs | 2.3 and 4 in two runs | Omitted |
| Garbage collection with full caches, 2 µs more per row | The fleet shape after 300 s | Omitted |
| Compilers, 3.5 µs, and the final flush, 1.5 µs, which an old server does not pay | The fleet shape. Compilers still took 4.6% after 300 s, so their decline is assumed. | Omitted |
| Scrubbing, 0.6 µs per KiB | Estimated | 0.6 |

The corrections cancel: at 18,700 for a new cluster, day 30 went from 14,602 to 14,749. At today's 17,250 it is 13,605. Its µs per row are 52.7 base, 3.4 files, 8.3 merges, 8.5 reads, 0.7 scrubbing.
The target of 18,000 needs 55.6 µs in all. Probes are about 5 µs, the largest part with a plain remedy: an index of key intervals over all files of a range.

[Handles](../../measurements/server-cpu.md#as-many-files-as-at-day-30) then cut a probe to 0.38 of its time, or 1.15 µs. The periodic checks of a file, which the model had omitted, take 0.35 µs a second, down from 1.3.
At 17,250 that gives 14,033. A new cluster now measures 16,000, which gives **13,016**, and 11,902 for the scaled run that measured 11,693.

For three runs on a dedicated machine (six servers, 45 s to live), the model gives 12,656 against 10,712, 13,142 and 11,602. It was not fitted to them, but they were
known, and the new cluster's rate is from another machine of that type.

The first estimates were tested as follows. Two runs of the equilibrium shape on three servers, with `max-log-size` at 1.5 MiB, each beside a run of the fleet shape. Other jobs
overloaded the machine (load 100 to 140 on 32 cores), so only the ratios count. The first run set the cost of a file, and the second tested it.
Each cell is predicted, then measured.

| Time to live; ranges per server | Rewrites per row | Stored bytes per live row | Rows per CPU second | Fleet shape |
|---|---|---|---|---|
| 100 s; 10 | 1.82; 1.79 | 981; 1,127 | 4,813; 5,176 | 6,934 |
| 120 s; 5 | 1.78; 1.70 | 980; 1,013 | 7,385; 6,696 | 9,682 |

In the second, merges fell behind once the machine was overloaded: ranges had 38 files instead of 26, and one write of six million timed
out. Neither run has indexes beyond the cache, so the model's reads and scrubbing are untested.

## What the tests and the model found

- **A third pass.** With fan-ins staggered from 48 to 64, the low ones finished a second level before half of the window had passed: 2.23 rewrites.
  They now vary from 56 to 64.
- **Idempotency keys outlive rows.** With a short time to live, each closed window left a run of keys that nothing merged. Such runs now form levels.
- **Flushes that span windows.** Rows expired for two windows counted as garbage, so a time to live of 100 s rewrote every flush, 20 times a second.
  They now count after half of the time to live.
- **A sample compared with itself** showed an idle run as all garbage.
- **Finished files of a long merge** are in no manifest, so neither repair nor `wait-replicated` covers them, and a damaged one replaced intact inputs.
  The merge now fails instead. Rewriting only that file would save work, but needs a second resume path for a rare event.
- **Loss windows** began at the previous run's newest write, which is wrong within one merge. The continuation flag moved from the opaque summary
  to `RunInfo`. An oldest timestamp would be more exact, but costs about three bytes for each run.

## Keeping counters in memory

A flush empties the memtable, so every counter would need a read after every flush. Caching merged rows would need an invalidation for each
flushed put. Instead the cache is keyed by run and row, which is immutable. The writer of a run caches the rows that an increment or append
wrote, and a compaction carries them to its output. In 100 seconds at 6,667 rows/s, a server did 752 flushes and no increment waited for a read.

The cache is Guava's with one segment, a strict LRU. Caffeine was not measured. It was ruled out because its admission policy uses an
unseeded random source, which the simulator cannot replay, and prefers the once popular keys of a replaced run to the new run's keys.

## What failed

- **One backoff per range.** A test with one corrupt run showed that its failing repair kept postponing all compaction of its range, which
  reached 34 runs. Backoff is now per run.
- **One block in memory per run.** That is small until rows have 10 MiB cells: a scan of 30 such runs would hold 600 MB, and a get held
  every overwritten version. The index now marks large entries, and a merge reads them one at a time when it reaches their key. Three
  servers with 1 GiB each then took 100 rows of 10 MB, 60 overwrites of two more, and 24 concurrent readers.
- **Walking all ranges.** The scheduler looked at all 200 ranges after each flush and for each heartbeat, which showed in a server's profile
  at under 1% of its samples. It now keeps a set of the ranges that have work.

## Repair is compaction

A byte copy would be cheaper, but rewriting one run needs no code of its own, verifies every checksum, and trims a run shared since a split
to the range's bounds.

## The resulting merges

A merge writes zstd, in files of 2 GiB that are installed together. If a holder fails, it repeats only the current file, unless a finished one is damaged.
A server runs two merges of up to 256 MiB, two larger ones and two repairs at once, and the holders pace their I/O.

Only a merge that includes the oldest run drops tombstones. Each range's windows have their own offset. After a split, both halves share the runs
until each rewrites its part, as an idle one without a time to live does. A run's sample takes 3 KiB of heap.

## Rules and figures of release 0.3.0

A run has no key outside its intervals. The writer reads row keys as fractions, and ends an interval at each gap of at least 1,024 times
the median gap. It keeps the widest: at most 4,096, one for eight rows, and 256 KiB of keys. Idempotency keys have one interval.

### Garbage sample

Runs select cells and rows by hash, so two samples show what the newer run hides. A row has its key's hash. A cell has the 64-bit MurmurHash3 finalizer of
`31 × keyHash + nameHash`, with FarmHash Fingerprint64 for the name. The sample has the 64 cells and 64 rows with the least unsigned hash per byte, and the
128 values, 128 tombstones and 128 row deletes with the least unsigned hash.

Compaction has no settings. It divides the time to live into 20 *time windows*, and applies the first rule that matches a range:

| Rule | When |
|---|---|
| Drop the oldest runs | All their entries have expired. |
| Merge runs of similar size | There are 10 if their keys overlap, and up to 64 if not. |
| Merge expired runs | An older cell with a future timestamp keeps them from being dropped. |
| Merge a time window | It has ended with three or more runs. |
| Remove garbage | A quarter of the data is overwritten or deleted, or 5% after three minutes without a write. |
| Rewrite one run | Sessions or idempotency keys keep its expired entries. |

Keys of a device and an ascending time are [cheapest](../../../docs/reference/performance.md#day-30) to compact. Overwritten rows take less than twice their live size, and [`table purge`](../../../docs/operations/backup.md#erasure) removes all garbage.

Flushes compress with LZ4, and merges with zstd. A server runs two merges of up to 256 MiB and two larger ones at once. A range whose merges are 20 runs behind starts to refuse writes.
