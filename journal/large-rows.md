# Memory for large rows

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
