# Reads evaluated on the server

Three of 1,000 columns for 500 rows transferred 38 MB, against 148 KB with HBase. A device's latest rows needed a scan of all of them.

## Decisions

- **Columns are selected before the merge, and timestamps after it.** The first makes the merge small. A cell outside the time range still hides the one that it replaced.
- **A time range skips only the oldest runs,** by the rule of expiry. Any other run may hide a cell in the range, so the end of the range skips nothing.
- **A response is the merged version from its timestamp on,** so a plain read still copies a put's cells verbatim. It costs 8 bytes for each row, and for each cell with another timestamp.
- **A large row is read through its column index.** Rows below 256 KiB are filtered in their decoded block.
- **A batch serves only the common case,** with one barrier. A large, denied or unreadable row becomes a single get, so paging, waiting and errors exist once.

## Measurements

Three servers on one shared machine at a load average of about 40, with a warm client; medians, and bytes on the loopback interface. HBase was not run beside it.
The wide rows have 1,000 random values of 64 bytes, and the 100,000 narrow ones have one of 200.

| Call | Memtable, ms | Runs, ms | Bytes | Requests |
|---|---|---|---|---|
| 500 wide rows, whole | 247 | 182 | 37.6 MB | 13-22 |
| The same, 3 columns | 31 | 112 | 125 KB | 2 |
| A device's latest 10 of 10,000 rows | 2.2 | 1.0 | 2.8 KB | 1 |
| `getAll` of 1,000 rows | 9.3 | 6.3 | 234 KB | 3 |
| 1,000 `getAsync` | 61 | 19 | 410 KB | 1,000 |
| All narrow rows, ascending; descending | 143; 162 | 166; 175 | 23 MB | 11-14 |
| Counting them | 93 | 115 | 3.0 MB | 5-6 |
| A time range after all of them | 70 | 4.6 | 1-3 KB | 3 |

The worst case is a few columns from runs, which still reads all 37 MB. The guess was that its 75 sequential fetches dominate, but fetches of 4 MiB
instead of 512 KiB only took it from 140 to 112 ms, side by side. Untried: keeping the blocks of such scans in the cache, which long scans bypass.

## Half of HBase's time

The target is 3 of 1,000 columns of 500 rows, and a device's latest 10 rows, in half of HBase's time and at most 1.2 times its bytes.
`hbase/programs/compare DIRECTORY timing` alternates HBase 2.6.4, the adapter and the client, with new random columns and keys in each call, and compares
every result. Each store has three servers, with 1 GiB of heap for HBase and the default 1,536 MiB for Rowshard. The 32 cores were shared, at a load average of 50 to 130.

### Roofline

The wide rows take 41 MB, because each cell has a timestamp, as after a migration. HBase reads them from its block cache. Rowshard read them with direct I/O
in every call, which takes 20 ms at 2 GB/s and 330 ms at 125 MiB/s. No saving of CPU can meet the target without a cache.
From memory, the walk to the last of three random columns passes 31 MB, which is 3 to 4 ms at 8 to 10 GB/s.

The profile of a read from runs was flat: three checksums, four copies, LZ4, and three walks over the cells. A read from a memtable re-encoded all 1,000 cells of each row.

The latest 10 rows are almost all system calls: 40% of the servers' CPU is `send`, 17% `epoll`, and about 10% the scan. With the barrier, a read takes eleven thread
wake-ups in sequence. The earlier figure of 1.2 ms was not reproduced on the old code, which took 0.27 to 0.59 ms. We guess that its JVMs were still cold.

### Changes

Each line is the range of three rounds' medians, in runs one after another.

| Change | Call | Before, ms | After, ms | HBase, ms |
|---|---|---|---|---|
| Compare names at a galloping stride, and validate a block in one walk | 3 columns from runs that exceed the cache (`memory=512MiB`) | 103-125 | 74-84 | 67-98 |
| The same with `ScanCache` | 3 columns from runs | 85-98 | 8.4-8.7 | 58-82 |
| Select before the memtable's merge, with the galloping stride | 3 columns from a memtable | 51-57 | 12-14 | 18-23 |
| Copy only a version's windows that hold the columns, found by probes of the arena | The same | 12-14 | 10-12 | 21-25 |
| Keep each window's first name in its index instead | The same | 10-12 | 7.2-7.9 | 19-21 |
| Servers test `SingleColumnValueFilter` | 400 of 100,000 rows | 89-116, and 25 MB | 45-53, and 98 KB | 49-62, and 103 KB |
| The adapter's get waits on the calling thread | One row | 0.41-0.44 | 0.26-0.38 | 0.20-0.27 |

A merge now also stops at the column limit, which was not measured alone.

- **The scan cache has only the memory that indexes leave free,** up to 77 MB by default. Taking it from the rows would evict counters, and so slow writes. A server whose
  indexes fill their share, at about 15 GB of 1 KB rows by default, caches no scan and needs more `memory`. It then takes about as long as HBase does from its cache.
- **A block is admitted at its second read,** if that comes within one capacity of other blocks. Blocks that survive young collections and are never used again
  would lengthen every pause ([cold-reads.md](cold-reads.md)).
- **Readers build a memtable's windows,** so a write pays nothing.
- **A row exclusion is a hint** that the client applies again. Earlier servers and rows of several pages thus need no other code.

Not built:

| Option | Why not |
|---|---|
| Cache each block's selected cells | It needs little memory, but helps only a repeated selection. |
| A column index for rows below 256 KiB | Three columns still read three fragments of 16 KiB from a row of 82 KB, in random reads. |
| Parallel fetches | They would queue ahead of the log on a slow disk. |
| Answer barriers on the relay's thread | It saves two wake-ups, but shares the fence between threads. |
| A lease instead of the barrier | Reads would depend on clocks. |

### Results

At `2cadfdd7`. The bytes are those of HBase, the adapter and the client; those of writes include flushes and replication.

| Call | HBase, ms | Adapter, ms | Client, ms | Bytes |
|---|---|---|---|---|
| wide_unflushed: 3 of 1,000 columns of 500 rows | 20.68; 18.97; 18.67 | 7.85; 7.15; 7.36 | 7.47; 6.68; 7.30 | 154298 138216 138207 |
| wide_unflushed: 100 adjacent columns of 500 rows | 53.96; 46.85; 50.16 | 27.69; 24.85; 23.96 | 20.75; 19.50; 18.42 | 5065716 4221669 4222844 |
| wide_unflushed: All columns of 500 rows | 346.83; 371.44; 331.12 | 168.79; 200.41; 205.90 | 158.65; 181.94; 160.73 | 50574184 42075566 42079384 |
| wide_unflushed: Keys of 500 rows | 8.67; 9.07; 8.36 | 12.45; 12.00; 11.96 | 11.39; 9.65; 9.39 | 21125 22097 22044 |
| wide_unflushed: Get 3 columns of 1 rows | 0.22; 0.21; 0.27 | 0.26; 0.28; 0.28 | 0.28; 0.30; 0.30 | 581 752 752 |
| wide_unflushed: Get 3 columns of 500 rows | 22.82; 25.15; 24.53 | 9.44; 10.25; 10.07 | 6.91; 7.22; 7.81 | 187794 138821 138752 |
| wide: 3 of 1,000 columns of 500 rows | 67.40; 85.48; 72.18 | 10.15; 9.28; 8.56 | 9.05; 10.20; 8.66 | 162138 138256 138317 |
| wide: 100 adjacent columns of 500 rows | 72.37; 86.11; 75.33 | 35.45; 33.83; 36.46 | 28.21; 25.98; 30.75 | 5073080 4220704 4218482 |
| wide: All columns of 500 rows | 328.31; 305.11; 425.16 | 207.90; 148.35; 185.85 | 124.57; 146.02; 178.70 | 50573427 42071225 42070873 |
| wide: Keys of 500 rows | 21.38; 22.19; 20.05 | 1.23; 1.72; 1.49 | 0.97; 1.10; 1.36 | 21690 21975 21943 |
| wide: Get 3 columns of 1 rows | 0.28; 0.23; 0.23 | 0.33; 0.28; 0.19 | 0.27; 0.26; 0.23 | 573 751 749 |
| wide: Get 3 columns of 500 rows | 69.48; 92.91; 75.81 | 11.30; 15.08; 11.75 | 11.13; 10.44; 8.83 | 188943 138843 139138 |
| devices: A device's latest 10 rows | 2.32; 0.64; 0.36 | 0.19; 0.21; 0.22 | 0.22; 0.18; 0.19 | 3027 3002 3000 |
| devices: A device's latest 1000 rows | 26.98; 27.16; 25.41 | 2.20; 1.00; 2.53 | 1.54; 1.74; 1.47 | 323499 254264 254235 |
| devices: Get 1 rows | 0.14; 0.65; 0.20 | 0.19; 0.20; 0.26 | 0.24; 0.27; 0.39 | 514 677 679 |
| devices: Get 10 rows | 0.70; 0.63; 0.62 | 0.53; 0.65; 0.52 | 0.29; 0.31; 0.28 | 3286 2963 2953 |
| devices: Get 1000 rows | 35.32; 30.67; 21.36 | 9.21; 8.62; 7.65 | 6.12; 6.77; 6.27 | 307631 255781 255726 |
| devices: Keys of 100,000 rows | 196.69; 208.25; 167.41 | 113.35; 126.99; 106.17 | 93.38; 83.75; 71.06 | 5218423 5310130 5310234 |
| devices: A time range with 1,000 of 100,000 rows | 55.99; 56.38; 56.77 | 43.12; 39.36; 41.40 | 39.69; 38.41; 38.94 | 259828 255323 255332 |
| devices: 100,000 rows in reverse | 949.01; 823.01; 832.73 | 121.71; 125.46; 111.71 | 112.51; 105.43; 104.50 | 25285032 25344579 25340748 |
| devices: A value filter that keeps 400 of 100,000 rows | 65.61; 59.26; 60.88 | 44.75; 46.00; 48.68 | 42.12; 43.87; 48.73 | 103262 98251 98133 |
| writes: Put with a timestamp of 1 cells | 4.11; 3.99; 4.39 | 2.37; 2.31; 1.63 | 1.84; 1.80; 1.24 | 2138 999 990 |
| writes: Conditional put of 1 cells | 8.07; 7.62; 8.65 | 2.56; 2.81; 2.22 | 2.32; 2.26; 2.30 | 20369 1104 1098 |
| writes: Atomic family delete and put of 1 cells | 5.79; 5.77; 6.00 | 4.59; 4.19; 5.53 | 4.26; 4.80; 6.20 | 2369 1950 1177 |
| writes: Put with a timestamp of 1000 cells | 11.22; 11.73; 11.88 | 3.80; 3.74; 2.99 | 3.61; 3.12; 3.13 | 699368 225297 444638 |
| writes: Conditional put of 1000 cells | 10.89; 11.76; 12.37 | 4.52; 4.50; 5.24 | 3.31; 3.85; 3.43 | 531828 368220 295441 |
| writes: Atomic family delete and put of 1000 cells | 9.69; 11.41; 14.13 | 9.51; 10.13; 10.50 | 8.93; 10.55; 9.37 | 609519 505409 289346 |

The latest 10 rows are at the limit of the target. In three other runs with the cache, the adapter took 0.24 to 0.26 ms against 0.47 to 0.54, 0.21 to 0.22 against
0.57 to 0.62, and 0.24 to 0.28 against 0.57 to 1.49. In a fourth, one round took 0.88 against 0.55. HBase's time fell from round to round in several runs, so its fastest rounds
are the fair comparison, and the ratio there is 0.4 to 0.6.

Two calls remain slower than HBase's. A single get takes up to 1.3 times as long, and as many times the bytes, because of its barrier. The keys of wide rows in a memtable take 1.4 times as long, because each version is copied whole.

Fifteen invocations of the command line were timed three times each, in seconds of user CPU, because the machine was overloaded. `--version` takes 1.1 to 1.3, and `get`, `put`, `delete` and `count`
1.2 to 1.7 with one or 1,000 arguments, or 100,000 rows. `scan` takes 2.3 for 10 rows and 3.5 to 5.0 for 100,000 rows or 83 MB of output; it starts with the optimizing compiler, which long scans need. Nothing was changed there.
