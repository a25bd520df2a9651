# The history checker and the real-process suite

## Problem

One checker had to serve the simulation, which checks a history of about 1,000 operations for each of 100,000 seeds, and
real clusters, which produce millions. During a failover, every request to a hot row is concurrent with every other, and
each `UNKNOWN` write stays concurrent forever.

## Options

| Option | Result |
|---|---|
| Search for a linearization (Wing and Gong, as in Porcupine) | Not built. Its cost is exponential in the concurrent operations on a row, which are most numerous during a fault. |
| Counters with random deltas | Not built. Explaining a value by a subset of the `UNKNOWN` increments is the subset sum problem. |
| Compare final totals | Not built. It misses stale reads, reordering, and a lost increment that a doubled one cancels. |
| Values that name their writes | Chosen. |

An increment adds `1 << index` to one column and 1 to another. Any value, read or returned, is then the exact set of
applied increments, and a doubled one carries and leaves fewer set bits than the count. Puts and appends carry their
index too. The observed sets of a row must form a chain, the chain ranks every operation, and one sweep finds an
operation that ended before one of lower rank began.

The price is 62 writes per row. Hot rows are replaced quickly, so one row never accumulates a long history, but cold rows
outlive flushes, compactions and moves. Deletes cannot be made unique, so their check is sound but not complete.

Measured on a shared machine, one thread, wall time, against an in-memory store:

| Operations | Generate, run and record | Check | Heap, including the store |
|---|---|---|---|
| 1,000 (mean of 500, warm) | 2.0 ms | 1.3 ms | |
| 3,000,000 | 19.4 s | 13.9 s | 629 MB |

## Partitions without privileges

Network namespaces and packet filters need root, so the suite uses a TCP proxy: servers advertise 127.0.0.2 and listen on
127.0.0.1. A partition needs the caller of each connection, which the proxy finds in `/proc`.

- **Failed:** looking the caller up on the proxy's event loop. With 33,000 other sockets on the machine, reading the socket
  table took 160 ms, which stalled all links. Servers timed out and reconnected, each new connection caused another
  lookup, and the cluster never recovered while the fault lasted.
- Lookups now run in batches on their own thread, and client ports need none.
- Clients resolved all their `UNKNOWN` writes at once, tens of thousands on a starved machine. They now resolve 200 at a
  time. This and the previous change were made together; the slow-link scenario then passed in 20 to 23 s, on a
  machine that was also less loaded.

## Wrong guesses

- A test expected a resumed former owner to learn of its fence from its followers. The followers had probably deleted
  the segments by then, and a missing replica reports no fence. The owner confirms no read either way, but only the
  coordinator can tell it to drop its ranges. Both cases now have a test.
- After the first fixes, recovery still exhausted the smallest heap. The guess was that replay pages of just over 1 MiB
  each took two regions of the garbage collector. Pages of 256 KiB changed nothing; recovering a log in parts fixed it.

## What the tests found

No recorded history showed a wrong answer. Reading the code for unbounded memory, and writing a test for each clause of
the invariants, found two defects that the random faults had not:

- **Recovery ran out of heap on every server at once.** Overwrites of a few rows fill the log but not the memtables, and
  the log's bound did not depend on the memory setting. The simulator has no heap limit, so only real processes show
  this: scenario `KILL_CLUSTER_WITH_FULL_LOGS`.
- **An unreachable server became healthy again without a reply** once 4 MiB of rows waited for it, and then blocked the
  writer. The existing tests had one slow server and a small buffer: `BufferScenarioTest`.

## On separate machines

Recorded in commit b27e5ba6. On six machines in three racks, three of them with a coordinator, `history` passes while a rack is cut off with the active coordinator,
every machine loses power, and then one rack does. Seed 7101 saved 318,315 writes. During the cut, the other racks kept their full rate.

## Mixed rows on real processes

Timestamps, conditions and `RowMutations` were checked only in the simulation. `history` and `faults` now run the same search on a third table,
with one client that sends only puts and deletes, since those of other clients wait behind mutations that need the replay. `FAULTS_DURING_RECOVERIES` kills or pauses
two or three servers and the coordinator within one failover, beside splits and moves. It found [a crash at the restart](../failover/replay-cost.md#what-failed), and no wrong answer.

| Deliberate defect | Result, one run each |
|---|---|
| A lookup prefers the lower timestamp | `KILL_SERVER` reports 55 violations |
| A recovery replays only the first log of its chain | `FAULTS_DURING_RECOVERIES` misses 567 of 182,528 puts |
| A replayed append extends a guarded cell | `ModelTest` had missed it with its many cells and rare crashes. Its variant with three cells and crashes during flushes fails within ten seeds; 3,000 pass without the defect. |

## Rules and figures of release 0.3.0

A row receives at most 62 writes, of one kind:

| Row | Writes | A read reveals |
|---|---|---|
| Register | Puts of the same two columns, and deletes | The last put |
| Wide | Puts that each add a column and overwrite a shared one | All applied puts, and the last |
| Counter | Increments by distinct powers of two, beside a count | All applied increments, and any doubled one |
| List | Appends of distinct entries | All applied appends, in order |

A further table mixes all mutations, timestamps and conditions on the same cells, and a search finds an order for each row.

Half of the simulation's seeds, every fault scenario under load and `history --streams` also read [change streams](../../../docs/guide/streams.md). `ChangeChecker` requires each applied write once and in order,
and the folded changes to equal the final rows. The simulated consumers crash, resume from stored cursors, split and merge them, and start with full copies.
