# Memtable: hash index or ordered

## Problem

A server has 200 memtables of about 1,200 rows, and each gets a write every 30 ms. Its index is out of the CPU's cache by then, so a write
costs about as much as the cache lines it touches. Scans need key order, but there is one for every 2,000 writes.

## Options

Both variants share the arena, version chains and flush. They differ only in `KeyTable`.

- **Hash index**, sorted when a scan or flush asks. A scan sorts only the keys added since the previous one.
- **Skip list** in one integer array, with no object per key. It is commit `c0b6869`, removed by `108f2de`.

`StorageBenchmark`, run alternately three times each on a shared 32-core AMD EPYC guest with a load average of 65 to 140. CPU is per
thread. The event loop's figure includes the benchmark's own row generation, which was a third of its samples with the hash index.

| | Hash index | Skip list |
|---|---|---|
| Event loop, µs per row, 200 ranges | 4.24, 4.64, 4.68 | 6.92, 8.63, 8.61 |
| Flush threads, µs per row | 2.87, 3.13, 3.22 | 2.70, 3.10, 3.09 |
| Whole process, µs per row | 11.9, 12.8, 12.6 | 13.8, 16.6, 16.4 |
| One memtable of 60,000 rows: µs per put | 1.19, 1.57, 1.62 | 2.94, 3.33, 2.90 |
| The same: µs for a scan after 2,000 puts | 2,018, 3,352, 3,479 | 180, 529, 315 |

## Decision

The hash index. It saves 2 to 4 µs per row, on the event loop. Sorting at the flush costs only about 0.1 µs per row more than walking
the list, because by then the keys are in cache.

The skip list wins scan latency on a hot range, by 2 to 3 ms. Even there, 2,000 puts and one scan take 4.4 to 6.7 ms with the hash index
and 6.1 to 7.2 ms with the list.

## Hot rows

A write links a new version and reads nothing. Every eighth write to a key merges the latest versions, and then each older one that is at
most twice as large as those. That bounds both the chain and the copying by the logarithm of the row's size. Over 200,000 writes to one
row, an increment takes 0.6 to 0.7 µs, an append 1.3 to 2.0 µs and a 1 KB put 1.0 to 1.6 µs.

An append needs only its cell's length, so lookups copy long versions without their values.

## What did not help

| Change | Event loop, µs per row | Outcome |
|---|---|---|
| Bare arrays in place of four growable lists, to touch fewer objects | 4.10, 4.49, 4.20 against 4.27, 4.11, 4.40 | No gain, and scans of a hot range were slower. Not kept. |
| `-XX:+UseTransparentHugePages` | 3.99 against 4.26 and 4.30 (one run) | Within the noise. |

The guess behind the first was that object headers caused the misses. In the profile, the hash slot and the arena's next lines dominate,
and neither changed. Deferring the index to the first read was not built: at one get per 100 writes, nearly every row would still be
indexed on the event loop.
