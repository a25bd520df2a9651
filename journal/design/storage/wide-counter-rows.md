# Increments in wide rows

## Problem

An increment copied every version of its row out of the memtable and scanned it. A cold one read the whole row from each run. With
`bin/rowshard-check stress` at commit `83e3440`, `WIDE_COUNTER_ROW` failed 87,683 of 200,000 increments and evicted two servers, and
`NEW_COUNTER_COLUMNS` saved 1,818 of 50,000 while 80% of another table's writes failed.

All figures are from single runs on a shared 32-core machine. Its load average was 13 to 60 for `WideRowBenchmark`, whose repeated runs
differed by up to a factor of two.

## Options

| µs of CPU for one increment | 10 columns | 1,440 | 100,000 |
|---|---|---|---|
| Copy and scan | 0.8 | 37 | 4,900 |
| Binary search over the offset of every eighth cell of each version, two runs | 0.8, 1.4 | 2.5, 2.6 | 5.6, 9.6 |
| **A hash index for each version** | 1.6 | 3.1 | 5.0 |
| A put of one column in that last run, which searches nothing | 0.8 | 2.1 | 2.7 |

Binary search was built first, because its index takes half a byte for each cell. The estimate was 3 µs. It missed that each of about sixty
probes, over six versions, is a cache miss in the arena. The hash index takes six bytes for each cell. A slot also holds spare bits of the hash,
so a version without the column usually costs one cache line.

One hash table for the whole row was not built. It would save the walk over the chain, but every put to the row would have to maintain it, and it
needs 16 bytes or more for each cell. A version's index is built at its first search, so rows that only take puts never have one.

The cost is therefore not constant. About half of it is the chain merge that every write pays ([memtable.md](memtable.md)), which is logarithmic in
the width, and the rest grows with cache misses.

An increment with nothing cached reads the column index and one fragment of a large row: 7 KB and 0.05 to 0.1 ms instead of 776 KB and 3.5 ms, with
100,000 columns. A row below 256 KiB is still read whole, once, and is then cached.

## Cost elsewhere

`StorageBenchmark` ran alternately three times at `83e3440` and at `c444e60`, which also has changes to reads and clocks. The event loop took 3.28,
3.18 and 3.36 µs per row before, and 3.68, 3.41 and 3.68 after. Each put read the size of the cell indexes from another object, which is a
cache miss in a rarely written memtable, so the memtable now keeps a copy of that number.

## Result

Both scenarios save every increment with no eviction. With this change alone, the other table's p99 was about 500 ms, because a whole batch was one
step. With the server's fair scheduler it was 30 to 56 ms.
