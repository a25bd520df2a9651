# One memory pool

## Problem

Nine classes each counted memory, most with their own rule for waiting and for oversized items.

## Choice

`MemoryPool` in `runtime` has the charges of the server's pools, and reservations that wait in one fair queue, run alone if oversized, and share an overflow.

| Mechanism | Now |
|---|---|
| The server's `MemoryPool`, `ReadQueue`, `FetchBudget` | The one class. |
| `LoadScheduler` | Unchanged. The commit that introduced the pool replaced it with two pools and 50 fewer lines, and the next but two restored it. With the changed timing, seed -31078 of `ModelTest` ended with nine sorted runs, where the test permits eight. No answer was wrong. The cause looks like the merge policy, which does not guarantee that bound. |
| `ReplayQueue`, `TransferLimiter` | They charge the pool, and keep their own order and limits. |
| `LookupQueue` | Unchanged. It schedules reads by count and lateness, and only two of its lines count bytes. |
| `LargeFrameQueue` | Unchanged. Small frames pass large ones, and senders are probed, which a queue in arrival order cannot do. |
| `ValueBudget` | Unchanged. It divides one reservation among background threads. |

The estimate of 500 deleted lines was wrong: most of those classes are policy, and not accounting.

The backlog of `ScanBacklogScenarioTest` has another cause. A read holds its memory for all its round trips, whichever class grants it.

## Rules and figures of release 0.3.0

| Pool | Share of `memory` | With the default of 1,536 MiB | When it is exhausted |
|---|---|---|---|
| Requests that wait for their turn | 1/24 | 64 MiB | The request is refused, and the client retries it. |
| Responses, the buffers of scans, and backup transfers | 1/16 | 96 MiB | Reads wait, and transfers are retried. |
| Log groups that are not yet committed | 1/32 | 48 MiB | Writes wait. |
| Memtables and pending records | 1/5, or 1/25 for their keys and indexes | 307 MiB | Writes wait for a flush. |
| Sessions | 1/5 | 307 MiB | Sessions are [moved to disk or evicted](../../../docs/internals/admission.md#sessions). |
| Cache | 1/12 | 128 MiB | Entries are evicted. |
| Log records that a recovery replays | 1/32 | 48 MiB | Recoveries wait. A range with more log than fits is replayed and flushed in parts. |
| Log segments that other servers are recovering | 1/48 | 32 MiB | Entries are evicted. |
| Reads of counters that are not cached | 1/48 | 32 MiB | They wait, or are retried. |
| Reads of large rows | 1/24 | 64 MiB | They wait, or are retried. |
| Suspended reads of large rows | 1/240 | 6 MiB | The read starts again. |
| Flushes of large rows | 1/96 | 16 MiB | They wait. |
| Merges of large rows, and the index reads of splits | 1/96 | 16 MiB | They wait. |

The replay pool doubles while sessions use under a quarter of theirs. A read of a large row is *suspended* when others wait for its buffers and it has been idle for 2 s, or has been sending one page for 6 s. It then keeps only its snapshot of the row.

### Large items

In the first three pools, large consumers stop first. The first half of such a pool is open to any request. Beyond that, a consumer must leave as much free as it holds, so small requests still find memory.

A cell or log group that is larger than its whole pool cannot be divided, so it is processed alone. Reads, flushes and merges of large rows wait for each other if their excess totals more than both 1/12 of `memory` and 64 MiB.

### Slow clients

A client on a slow link could hold memory for a long time, in either direction.

Requests that are still arriving may take a quarter of the heap, and at most 128 MiB, on each of the two threads that receive them. Beyond that, their connections pause, and smaller requests go first.
After 5 s, fast senders pass slow ones. A client that stops in the middle of a request for 5 s is disconnected.

A client that needs over a second to read its responses counts as *slow*. Its unread responses then no longer count against other clients, up to a further 1/16 of `memory` off the heap.
While over half of the response pool is in use, a client that reads none of its responses for 5 s is disconnected.

A table's range takes about 5 KiB of heap, and 4 KiB more for each run. A snapshot's range takes about 3 KiB. The limits apply to the servers that would survive the loss of a machine or rack.

| Ranges take more than | Effect |
|---|---|
| An eighth of the heap | Servers compact more, and snapshots, backups and restores from backups are refused. Ranges that exceed it without their runs borrow from the session pool. |
| That and three quarters of the session pool | New tables, restores from snapshots and splits are refused. After each flush, a range merges up to 256 MiB of its newest runs. |
| Half of the heap | Writes are refused too, until merges have freed memory. |

Ranges are also refused if they would take over 45% of the heap with one run each. A default server holds 52,000 ranges, or 8,000 with ten runs each. Delete snapshots, add servers, or raise `memory` on all of them.
