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
