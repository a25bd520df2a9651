# Tasks of a closed store

## Problem

Dropping a table while a client incremented its cold counters stopped servers with `ArrayIndexOutOfBoundsException` in `Arena.copy`. A closed
log did the same. A load's read-ahead runs in steps, and the next step searched a memtable that `close` had freed. Gets and scans retained
their memtables, and flushes and replays each had their own rule, so every new task could repeat the fault.

50,000 seeds had missed it. No simulated batch reached the step size of 256 KiB, and a queued task ran within 20 µs.

## Options

| Option | Result |
|---|---|
| Check for the closure in each step | Not built. The next task can omit the check. |
| An executor that discards a closed store's steps | Not built. Steps also continue from I/O callbacks and background threads, and a discarded step releases nothing. |
| Replace the memtables with empty ones at the closure | Not built. A late step would compute a wrong answer instead of failing. |
| Free the memory after the last task | Chosen. Loads, gets, scans, flushes and split searches start through `TaskScope.runTask`. |

A closed range thus holds its memtables for up to one read's timeout longer. A released memtable now refuses every search, not only one
that finds its key, so a task outside the scope fails in tests at once.

## The other tasks

| Task | Why it is safe |
|---|---|
| Replay | Its thread owns the memtable until it ends. |
| Later pages of a read, compactions, measurements of inherited runs | They read only runs. A deleted file is an expected failure. |
| Queued batches, reads and acknowledgements | Each step checks the range's state, and holds no memtable between steps. |
| Recovery, release, and the flush command | They continue only in the state that they expect, or call methods that a closed store permits. |
| Any use of a dropped table's options | The map returns a placeholder. |

## Tests

`StoreClosureTest` closes a store after each event of each kind of task. The simulation now has steps from 1 byte, and the fault
`SLOW_TASK_QUEUE`, which lets an eviction overtake queued tasks. `STORE_FREED_DURING_LOAD` restores the defect. With that fault alone, 5 of
120 seeds find it. Adding a burst of 100 requests to the fault gave 3 of 60, and was removed. It hid no fault: without the defect,
150 seeds pass with the burst.

On four real servers, a table of 16 ranges and 400,000 flushed rows was dropped during increments, half of them cold. The old release lost
three servers in 6 drops, and the new one none in 20.
