# What a small run costs, and recycled run files

## Problem

At the equilibrium shape, a profile charged 35 of 91 µs per row to flushes, merges, their control on the event loop, and run files. The aim was to halve that.
A run of 160 KB cost each of its three holders a creation, a write, a sync, a rename, a sync of the directory and a deletion.

## Method

Three servers of half the benchmark's size: 10,000 rows/s from 2,000 clients, five ranges each, `max-log-size=1536KiB` and 45 s to live. A flush then has the
usual 250 rows. Two builds ran at the same time on a busy 32-core machine, and each thread's CPU time was read from second 69 to 105. Absolute times are about a third
above those of an idle machine, so compare only within a pair. Figures for single functions come from async-profiler. The file system is ext4 **without a journal**.

## Options for the files

One thread wrote, synced and deleted 600 files of 160 KiB with direct I/O, in a C program:

| Design | CPU µs per file |
|---|---|
| Create, sync, rename, sync the directory, delete | 344 |
| Create under the final name, sync, sync the directory, delete | 282 |
| Overwrite a recycled file, rename, sync the directory | 234 |
| **Overwrite a recycled file, and rename without a sync** | **169** |
| An extent of a pre-written file, and a directory block | 121 |
| An extent with no index, which cannot be recovered | 90 |

Extents were the plan, and were not built. In the server they would save one `open` and two renames, which are 1.3 of about 105 µs per row. They need an allocator and an index.
Java cannot punch holes, so one long-lived run pins its whole file, and a full disk would need a compaction of those files. A purge would have to zero extents, and a
growing cluster would write each byte twice. A recycled file is still one file with the run's name, so the scrub, the inventory, repairs and space accounting are unchanged.

Files that are never renamed would save 0.8 µs, but a start would read a block of each of about 18,000 small runs at day 30. Now it reads at most 128, plus those whose renames were lost.

## Why a rename needs no sync

- A file is reused only after its `recycled` name is durable. One sync of the directory serves a whole batch of deletions.
- The run's last write includes a descriptor with its name. After a power loss the file has either name, and a start repeats the rename.
- A descriptor may be durable while other blocks are torn. That upload was never acknowledged, so no manifest lists it, and the garbage scan deletes it.
- The file is overwritten or truncated to its end. A purge stops the recycling of all present runs, as it does for logs, and waits for renames that are in progress.

This needs a rename that is atomic across a power loss, as on ext4 with a journal, XFS and Btrfs. Without a journal, a power loss during the write of the directory can move such a replica to `lost+found`, and
it is then repaired from the other two.

## Tests on real file systems

Three servers flushed 12 ranges into recycled files, and then all lost power, on loop devices with a volatile write cache. Each replica was verified before the restart, because a repair would hide a loss.
Twelve cuts each on XFS, Btrfs and ext4 with `fast_commit` undid up to eight renames per server, and lost no replica. Under a steady load on ext4, most cuts undid none: other syncs commit the journal.

On ext4 without a journal, the ninth cut tore a block of the directory. `e2fsck` moved runs to `lost+found`, and a log replica was missing too, so a range waited for the operator. The deployment guide therefore requires a journal.

A purge first waited only for the recycled files with a retired ID in their name. But a delayed upload of purged rows can overwrite the file of a run that is newer than the purge.
The purge could then end before that file's deletion, so it now waits for all recycled files.

## Gains, each by itself

µs per row, in one pair of runs for the first line and one for the others together. Those four change different functions, which the profile separates.

| Change | Where | Before | After |
|---|---|---|---|
| Recycled files | Replica and deletion threads | 14.6 | 8.2 |
| | All server-side threads except the compilers | 107.2 | 101.7 |
| One task for a write and its sync, while no other background I/O runs | Wake-ups of replica threads, and uploads on the loop | 2.9 | 2.3 |
| Garbage samples are compared in one pass, and a finished writer builds no exception | Event loop | 1.1 | 0.4 |
| Garbage samples are selected in batches, not with a heap | Flush and merge threads | 1.8 | 1.3 |
| No sample of rows unless the range has a run of format 3 | The footer's other work | 1.8 | 1.1 |
| Those four together | All except the compilers | 112.7 | 108.2 |

All five changes alone on commit `72060568`, against that commit, in three pairs without a profiler:

| Figure | Before | After |
|---|---|---|
| Rows per server CPU second | 9,367; 8,991; 9,050 | 10,551; 9,963; 9,599 |
| µs per row without the compilers | 96.5; 99.2; 103.1 | 85.3; 89.1; 94.2 |
| Of those, the replica and deletion threads | 14.4; 13.5; 13.7 | 6.6; 6.9; 7.3 |
| Write p99, ms, on the overloaded machine | 12; 379; 46 | 14; 377; 65 |
| MB of runs at the end | 446; 442; 442 | 457; 454; 442 |

**The gain costs disk space.** Descriptors and padding add about 2% to these small runs. Each server's recycled files took 4 to 5 MB under load, which is 3% here, and 14 to 18 MB just after it.
Neither grows with the stored data: a run above 4 MiB gains at most one block, and the recycled files are limited to 256 MiB and 30 s.

Real power cuts of loop devices lost nothing on ext4, XFS and Btrfs, in four runs with 92 cuts. About half followed the rename of a recycled file.

## Larger flushes

| Twice the `max-log-size` | Result |
|---|---|
| Equilibrium shape, from 250 rows per flush; one pair | 12% more rows per CPU second |
| Fleet shape, from production size; two pairs | 2% and 4% more |
| Longest stall of counters after a SIGKILL, at 256 and 512 MiB | 1.01, 1.00 and 0.97 s against 1.49, 1.37 and 1.90 s |
| The same for puts | 0.47, 0.44 and 0.36 s against 0.52, 0.40 and 0.77 s |

The failovers are three alternating runs of commit `11b79304` on an idle 32-core machine, with six servers of 5 GiB at the fleet shape. Other tenants delayed the last pair.
Ranges already opened without a flush there. A stall that is 40% longer is too much for 3%, so the default stays.

## What failed

These were built and measured in one pair, and not kept. We expected instructions to be the cost, but it is the first access to memory that is not in the CPU's cache.

| Change | Before | After |
|---|---|---|
| Encoding a checkpoint's sessions with word-sized stores | 0.91 | 0.88 |
| Building the heap of key gaps only when it overflows | 0.66 | 0.61 |
| Allocating a block's buffer once, instead of doubling it (all growth of `ByteBuilder`) | 0.68 | 0.71 |
| Constant sets of options for opening a file | 1.25 | 1.13 |

Two ideas had nothing to gain. A server's flushes already share one coordinator call per second. Framing a run off the event loop would move 0.3 µs, and add a wake-up.

## What stands in the way

The background work is not halved. What remains is flat:

| Part | µs per row | Why it stays |
|---|---|---|
| Compression: LZ4 in flushes, zstd in merges, and decoding | 5.5 | Faster levels store more bytes |
| The write and sync of three replicas | 2.8 | Without a journal, each sync also writes the inode, which is 1.25 |
| Opening, renaming and closing them | 1.7 | Extents would remove it |
| Checksums, reads for merges, and wake-ups of the replica threads | 2.1 | |
| Sorting, copying and merging entries | 2.5 | Cache misses |
| Samples, key intervals and the footer | 2.7 | They save merges and reads |
| The event loop: transfers, checkpoints, estimates and the choice of merges | 8 | No part exceeds 1 |

Over half of this is per file and not per row. A production flush has three to five times the rows, so the equilibrium shape overstates both that cost and these gains. A new cluster deletes no run, and recycles none.
The next step would be one file for the flushes of several ranges, which needs references to parts of files in manifests, repairs and purges.

## Rules and figures of release 0.3.0

A server keeps at most 128 recycled files of up to 4 MiB for 30 s, and at most an eighth of the [reserve](../../../docs/internals/lifecycle.md#full-disks) in total. It keeps none while less than twice the
reserve is free, and a purge deletes them.
