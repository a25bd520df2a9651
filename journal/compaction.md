# Compaction, caching and large rows

## Problem

A range flushes about 500 KB every 35 seconds. Each later rewrite of a row costs about 2.8 µs of CPU and three more copies on disk,
while each extra run costs a Bloom filter probe for every new counter and a read for every scan. Writes outnumber scans 2,000 to 1.

## Fan-in

`TieringPolicy` alone, on flushes of 450 to 550 KB. Each cell is rewrites per byte, then the mean and the highest run count.

| Fan-in | 50 flushes (half an hour) | 2,500 flushes (a day) |
|---|---|---|
| 4 | 2.45; 3.5, 7 | 5.31; 7.0, 14 |
| 6 | 1.40; 4.6, 8 | 3.53; 9.1, 17 |
| **10** | 1.00; 6.6, 13 | 2.75; 12.4, 24 |
| 16 | 0.96; 8.4, 17 | 2.87; 18.1, 30 |

Ten saves 2.6 rewrites against four, about 7 µs per row. Its five extra runs cost a short scan about 140 µs (250 µs for nine runs, without
the file reads), which is under 0.1 µs per row written. Sixteen reaches the limit of 30 runs, and the forced merges cancel its gain.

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
