# Compression of runs

## Problem

Every row is compressed at its flush and again in each compaction. In a profile of `StorageBenchmark`, LZ4 is 45% of the flush threads and
63% of the compaction threads, so the codec sets the storage engine's CPU per row. A better ratio saves disk and replication.

## Options

One thread, 16 MiB in blocks of 16 KiB, best of three passes, JNI codecs on an AMD EPYC guest. Each cell is µs per KiB to compress, µs per
KiB to decompress, and the ratio.

| Data | LZ4 | LZ4, acceleration 4 | zstd -1 | zstd 1 |
|---|---|---|---|---|
| JSON with random digits | 1.91, 0.40, 2.36x | 1.55, 0.30, 2.33x | 3.16, 1.30, 3.24x | 3.85, 1.61, 4.92x |
| Random strings, each repeated once | 1.11, 0.13, 1.86x | 0.65, 0.12, 1.52x | 1.87, 0.31, 1.91x | 2.10, 0.30, 1.91x |
| Random hexadecimal digits | 2.27, 0.41, 1.03x | 0.64, 0.14, 1.00x | 0.51, 0.04, 1.00x | 1.43, 0.56, 1.99x |
| Random bytes | 0.27, 0.03, 1.00x | 0.18, 0.02, 1.00x | 0.23, 0.02, 1.00x | 0.58, 0.02, 1.00x |

Block size matters little. For the JSON, LZ4 gives 2.29x at 8 KiB, 2.36x at 16 KiB and 2.45x at 32 KiB.

## Decision

LZ4 with its default acceleration, in blocks of 16 KiB.

- For the JSON, a flush and one compaction cost 4.2 µs per KiB with LZ4 and 9.3 µs with zstd 1. A get's decompression is four times faster.
- zstd 1 halves the disk bytes for text. Sections carry a codec ID, so a table limited by disk can get it later without a new format.
- Acceleration 4 saves 0.4 µs but stored 22% more bytes on one data set, and each stored byte is written three times.
- 16 KiB blocks cost a get about 6 µs of decompression, which is cheaper than a handoff, so it runs on the event loop.
