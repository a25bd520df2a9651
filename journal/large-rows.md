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
