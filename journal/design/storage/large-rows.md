# Large rows

The current design starts at "Merging on the server". The sections before it describe what it replaced.

## Problem

The simulator uses small values and has no heap limit, so it cannot find memory that grows with a row's size. A read was charged 16 KiB
whatever it returned, and a write was admitted by the size of its request. These loads ran on four servers with the default 1,536 MiB, on
a shared machine, once before and once after the changes. Where the owner ran out of memory, the client's retry also stopped its successor.

| Load | Before | After |
|---|---|---|
| 200 concurrent one-row scans over 40 flushed rows of 9 MiB | 2 servers out of direct memory | All succeed |
| One byte appended to each of 80 flushed cells of 9 MiB | 2 servers out of heap | All succeed |
| One increment of a row that puts had grown to 500 MB | 2 servers out of heap | Succeeds |
| 300 concurrent gets of one 9 MiB row | 287 time out | All succeed |
| Two rows of 45 MiB, overwritten 12 times, with gets, scans and increments | 2 servers out of heap, measured after the first attempt below | All succeed |

The gets failed because three responses exceeded the connection's limit on unread bytes, which closed it.

## Options

- **Refuse a put that makes a row too large.** This is the cleanest limit, but a put would have to read its row, and so would no longer be
  blind. Not built.
- **A separate limit for each kind of work:** one get or scan, two loads for increments and appends, and unlimited merges. This first
  attempt fixed the first four loads. It failed the fifth, because the limits add up and each read takes several times its row.
- **One queue for all reads of large entries, merges included.** Chosen. A large merge also measures its output first, so that the array
  never grows.

Three smaller rules complete it. A load keeps only the mutation's columns, and a retry joins the load in progress, which may take longer
than a batch waits. A memtable is flushed when one row in it reaches 16 MiB, and writes wait while a recovery could have to replay 32 MiB of
one row. A lower threshold would flush a cell near the 10 MiB limit after each append. Results and unread responses count at their real size.

## Cost

A server reads rows of 256 KiB or more from runs one at a time, so a table of such rows does not use the disk's parallelism. The throughput
of that case was not measured.

## Rows above the response limit

Puts are blind, so they could grow a row past 48 MiB, and every get or scan that reached it then failed. Saved data was unreadable.

| Option | Why not |
|---|---|
| Refuse the put | It needs a read on the put path. |
| Read a window of columns in each request, and start again if the row changed | A row that is still growing would never be read. |
| The same from a snapshot that the server keeps | Each window reads every stored version, so the cost is quadratic. The snapshot pins up to 48 MiB of memtable copies for each reader, needs a timeout, and is lost in a move. |
| Store a large row as several entries | It would also let such runs merge, but changes the run format, and still needs a protocol for parts. |

None of those was built. The server now sends the row's stored versions one at a time, newest first, and the client merges them; it needs the
whole row in memory anyway. The first part holds the memtables' cells, and a cursor that lists the runs of that instant. Runs are immutable, so
the cursor is the snapshot: no server keeps state. If a listed run has been replaced,
the server sends a new first part. A scan's page ends before such a row, and the client then reads it in the same way.

Four servers with the default memory on six cores, one run. The row had 100 random cells of 5 MB, written in a scattered order, and another thread
incremented its first and last columns together every 5 ms. Every cell was compared, and the two counters were equal in every result.

| Read | Time |
|---|---|
| Three gets in turn | 4.8, 3.4, 3.0 s |
| A scan | 3.2 s |
| Six gets at once | 14.4 s for all |

The owner's peak resident memory was 1,027 MiB. What remains:

- Runs that together hold more than 64 MiB of one row are still not merged, and the failed merge is repeated every 32 s.
- A get first reads up to 64 MiB to learn that the row is too large.
- A compaction that replaces a listed run during every attempt would keep the read from finishing. This was not seen.

The cursor was first unsigned, so a caller with a read grant could leave out the run that deletes a row, or ask for expired cells. Each server now signs it
with a key of its own process. Servers share no secret, so a read now starts again on a new owner, at a new snapshot.
We first took this to close the leak. A review showed that valid parts still hold overwritten cells and deleted columns, which only the client
discards, and that a row of any size can be read in parts. Serving parts only for oversized rows would confine that, and is not built.

## Merging on the server

The parts leaked overwritten and deleted cells, restarted at each compaction, and left runs unmerged above 64 MiB. All three had one cause:
a version was one LZ4 block, so a server could not merge versions without holding each whole.

| Option | Result |
|---|---|
| Keep the parts, and filter them on the server | Not built. The set of columns already sent grows with the row, and there is no column order for ranges. |
| Decode the block as a stream | Not built. It needs no new format, but lz4-java has no resumable block decoder, and reading one column still decodes all earlier ones. |
| Read the block again for each window of 2 MiB | Kept only for runs of format version 1. It reads a 16 MiB version eight times. |
| Store a large version as fragments with a column index | Chosen. A fragment is an ordinary block and the index an ordinary partition, so the existing reader and caches serve both. |

One streaming merge now serves gets, scans and compactions. A paged read is that merge, paused between requests. The earlier objections to a
snapshot on the server were a quadratic cost, which the paused merge does not have, and pinned memory, which is now reserved first. A column
range will be a seek in each index, and a column selection a filter in the merge.

- **Compactions.** Delaying a compaction's result until reads end would let overlapping reads starve it. The manifest lists the replaced
  files instead, until the last read that uses them ends. A move or split still restarts a read.
- **Read IDs** are predictable, so they are no secret. A read is bound to its caller's certificate and its row, and each page is a get.
- **Two queues.** With one, rows of 300 KB would wait behind reads whose duration depends on a client.

### A queue that collapsed

A read first waited up to 3 s for memory, so that it would outlast an abandoned read, which is freed after 2 s. Every directed test passed.
The random simulation had no row large enough to be paged. With pages from 8 bytes and a memory setting that
often held only one read, 19 of 300 seeds lost liveness: a read got its memory after its client had timed out, held it for 2 s, and so made
the next client time out. In four of those seeds, 159 to 236 reads ended by the idle timeout.

With a wait of 0.2 s, below the request timeout, 17 of the 19 pass. The other two had to finish a burst of reads within a delivery timeout
of 1.0 and 2.9 s, and were refused over 1,000 times. We then gave the simulation larger pages and 64 MiB for them, which hid two faults.
[read-admission.md](../server/read-admission.md#paged-reads) has them.

## Scans over tombstones

A scan copied `rowLimit` entries of each memtable on the event loop and ended its page there, so with `rowLimit=1`, 50,000 tombstones took
50,001 requests. It also sorted all new keys on the loop, and could block there while a flush sorted.

Copying more entries would trade requests for longer steps, and copying the array of chain heads takes time in proportion to the memtable.
Neither was built. Keys and versions are only appended, so a snapshot needs just the heads that change while it is open, which the writer
saves. Taking one copies nothing, any thread can read it, and the scan takes one request.

## Measurements

`SERVER_COUNT=4 benchmark/probes/run rows DIRECTORY`, with `ROWSHARD` naming the old or the new launcher. Each figure is one run's median. The
32-core machine was shared, with a load average of 50 to 80, so differences below a factor of two mean little. The second and third runs of
old and new overlapped in time.

| Table | Read | Old, ms | New, ms |
|---|---|---|---|
| `rows_1kb` | get | 0.6; 1.0; 1.4 | 1.0; 1.1; 1.2 |
| `rows_1kb` | scan of 10 rows | 0.7; 1.1; 1.3 | 1.1; 1.2; 2.2 |
| `rows_1kb` | full scan | 1,057; 519; 867 | 1,810; 479; 1,311 |
| `rows_300kb` | get | 3.5; 3.1; 4.7 | 5.7; 3.3; 5.8 |
| `rows_300kb` | scan of 10 rows | 32; 23; 50 | 35; 28; 41 |
| `rows_300kb` | full scan | 768; 685; 2,236 | 1,163; 906; 1,416 |
| `rows_9mb` | get | 40; 41; 38 | 53; 37; 90 |
| `rows_9mb` | scan of 10 rows | 362; 359; 328 | 556; 347; 700 |
| `rows_9mb` | full scan | 534; 518; 471 | 888; 480; 730 |
| `tombstones` | scan of 1 row | 17,942; 18,920; 26,088 | 201; 134; 144 |
| `row_50mb` | get | 1,185; 1,910; 1,524 | 771; 602; 946 |
| `row_50mb` | scan | 1,149; 1,485; 1,562 | 847; 574; 598 |
| `row_50mb` | 4 gets at once | 3,929; 4,569; 4,498 | 1,256; 1,264; 1,193 |
| `row_125mb` | get | 605; 894; 827 | 445; 569; 1,039 |
| `row_125mb` | scan | 526; 943; 1,188 | 431; 570; 1,007 |
| `row_125mb` | 4 gets at once | 2,102; 3,244; 2,300 | 1,067; 1,929; 2,418 |
| `row_500mb` | get | Not reached | 2,027; 2,091; 2,604 |
| `row_500mb` | scan | Not reached | 2,033; 1,743; 2,712 |
| `row_500mb` | 4 gets at once | Not reached | 5,532; 4,725; 5,725 |

The old release did not reach the reads of 500 MB, because `flushTable` waited for the compaction that always failed. A row of 125 MB takes
26 requests and one of 500 MB takes 101.

In the first new run, a row of 300 KB took two fetches, and its page grew by doubling. Entries of up to 1 MiB are now one fetch, and the page
is allocated once. The noise hides what each gained. Such rows no longer use the entry cache; the cost for one hot row was not measured.

## The resulting rules of a read

A row version of 256 KiB or more is stored as fragments of about 16 KiB with an index by column. Gets, scans and compactions merge them
on background threads, so their memory does not grow with the row.

The server sends only live cells, in column order, in pages of about 2 MiB. Between pages it keeps the merge of the first page's snapshot,
so writes, flushes and compactions neither change nor restart the read. Every page is checked against the table's grants. Only the
client that started a read can continue it, and its later pages do not queue behind other reads.

| Event | Effect on a read of several pages |
|---|---|
| The range moves or splits, or its owner fails | The client discards its pages and reads a new snapshot. |
| A compaction replaces one of its runs | The manifest keeps the file until the read ends. |
| Such reads have reserved 1/20 of `memory` | It waits up to 0.2 s, and is then refused and retried. Ranges take turns. Rows of one page do not wait for it. |
| The client abandons or restarts the read | The server frees the snapshot at once. |
| The client requests no new page for 30 s, or for 2 s while others wait | The server frees the snapshot, and a later request starts again. |
