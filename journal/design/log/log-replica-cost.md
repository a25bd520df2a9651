# The cost of a group on its replicas

A group has a fixed cost on three replicas, whatever its size. This entry records where it goes. The
machine was shared (load average 40 to 190), which raised every figure: an earlier blocking prototype took
690 to 1,030 µs for 100 KB on it.

## Profile

async-profiler on `LogBenchmark steady`: six servers, 100 uncompressed groups of 67 KB a second each.

| Part | Share of CPU |
|---|---|
| `pwrite` with `O_DIRECT` and `O_DSYNC` | 31% |
| `send` and `recv` | 19% |
| `epoll_wait`, with its context switches | 13% |
| Waking and parking the disk thread, and its `eventfd` write | 11% |
| Copies and checksums | 4% |

System calls take 72%. More than a quarter of `pwrite` is an inode write, because ext4 without a journal
syncs the modification time on every call. No open flag avoids that.

## Options

| Option | Result | Decision |
|---|---|---|
| Write on the event loop, with no hand-off | 1,287, 1,152 and 1,135 µs per group against 1,631, 1,468 and 1,496 | Rejected: a stalled disk would stop the loop that must detect it. |
| A blocking thread for each followed log, from socket to disk | Not built. The row above bounds its gain at about 22% of the log's CPU. | It needs a second network path that the simulator would not cover. |
| Send one buffer to both followers without a copy | Not built. That copy is 0.5% of the profile. | |
| Fewer groups | The cost is per group, so the server's group interval matters more than all of the above. | Done in the server. |

## Pre-written files

A sync on a growing file is 2 to 5 times slower, so deleted segments are renamed and reused. Filling new
files with zeros before their first use would delay a server's start by hundreds of MB of writes. Instead, a
new file is usable at once, and is extended in the background, 1 MiB at a time between its appends.

The salt of a segment's checksums and the length of a run are in the file's name. Creating a segment is
then one rename and one directory sync with no header write, and a store starts from a listing.

## A single synchronous writer

With 1 KB groups, the median commit took 0.70 to 0.75 ms in three runs. One 4 KiB synced write alone took
0.12 to 0.22 ms between those runs; the three replicas shared that disk. Padding to a block makes such a
writer cost 12 disk bytes per byte, and it fills segments without filling memtables. The log therefore
asks for a flush when more than 64 segments are unreleased.

## Rules and figures of release 0.3.0

All calls use the peer port and need the node role. Protobuf messages are in
`segment.proto`.

| ID | Call | Request | Response |
|---|---|---|---|
| 64 | `CreateSegment` | File ID and the holder's incarnation | Once the name is synced |
| 65 | `Append` | `fileId:u64 lsn:u64 checksum:u32 payload` | Once this and all earlier groups are synced |
| 66 | `Barrier` | File ID | At once, if an append would be accepted |
| 67 | `Fence` | File ID | The replica's state, and its first and last LSN |
| 68 | `ReadSegment` | File ID, LSNs and range filters; also fences | `-lastLsn:i64 recordBytes:u32 (length:u32 checksum:u32 payload)*`, with about 3 MiB of matching records at most, in parts of 64 KiB. Without `accepts_parts`, `lastLsn:i64 checksum:u32 payload`. |
| 69 | `WriteRun` | `fileId:u64 incarnation:u64 writeClass:u8 firstBlockIndex:u64 last:u8 blocks` | Once written; for the last request, once the file and its name or descriptor are synced |
| 70 | `ReadRun` | File ID, offset and length, at most about 4 MB | The verified content, then `checksum:u32` |
| 48 | `CheckReplicas` | File IDs, from an owner or the coordinator | Those that are missing, known to be corrupt, or log replicas of an earlier process |
| 72 | `Discard` | The ID of a file that never reached metadata | At once |
| 80 | `AwaitProgress` | Empty | Once the oldest running disk operation has ended |
| 81 | `CancelAppends` | The ID of a segment that its log has left | At once; appends whose write has not started fail |
| 82 | `ConfirmMembership` | The caller's entry in its map | At once; fails if a newer entry shows it evicted, replaced or declared lost |

A segment normally holds 8 MiB of frames, and at most 24 MiB of records. A new file is filled with zeros to that size in the background. While no
suitable spare is registered, a segment may grow to four times that size.
