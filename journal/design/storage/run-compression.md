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

Flushes use LZ4 with its default acceleration, in blocks of 16 KiB. Merges use zstd 1, in blocks of 64 KiB.

The first format used LZ4 throughout, because it judged by CPU alone. With weeks of retention, disks cost 25 times as much as the CPU, and nearly
all stored bytes come from merges. Bytes per synthetic row, then µs to compress and to decompress it:

| Codec and block | Benchmark rows | JSON | 44 numeric columns |
|---|---|---|---|
| LZ4, 16 KiB | 445; 1.2, 0.3 | 212; 1.4, 0.3 | 227; 1.1, 0.4 |
| zstd 1, 16 KiB | 326; 3.2, 0.8 | 114; 1.9, 0.8 | 128; 2.0, 0.8 |
| zstd 1, 64 KiB | 318; 2.5, 0.7 | 89; 1.7, 0.8 | 92; 1.4, 0.6 |
| zstd 6, 64 KiB | 313; 14, 0.7 | 90; 9.8, 0.8 | 91; 8.4, 0.5 |
| Byte columns with deltas, zstd 1 | 316; 2.5, 0.7 | 104; 1.9, 0.9 | 85; 1.0, 0.6 |

- A columnar layout gains too little to give up copying a put's cells verbatim.
- LZ4's acceleration 4 saves 0.4 µs but stored 22% more bytes on one data set.
- A merged block also ends at 256 entries, so that a cold counter does not decode 64 KiB. Ending every block there took four times the reads for a
  dense batch of counters, so it applies only from 16 KiB.
- zstd-jni has no Java fallback. A server loads it at its start, from the data directory if the temporary directory does not allow that.

## Copying blocks

With keys of a device and a time, a second merge mostly concatenates whole blocks. A merge still decodes them, for the Bloom filter and the footer,
and passes each entry through the usual path. If an output block then equals an input block byte for byte, it writes the stored bytes. The
alternative, deciding beforehand that nothing in a block has expired or is out of bounds, would repeat the merge's rules to save one comparison.

Rewriting a run of 155,000 JSON rows of 1 KB on one thread, with files in memory, on a busy machine:

| | Bytes per row | µs per row |
|---|---|---|
| LZ4 to LZ4, as before | 178 | 1.1-1.4 |
| LZ4 to zstd | 115 | 1.9-2.7 |
| zstd to zstd, compressing again | 115 | 3.0-3.2 |
| zstd to zstd, copying | 115 | 0.8-1.4 |
