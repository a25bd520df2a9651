# Appends to rows of 16 MB and a failover exhausted a small heap

**Found by:** a model-run test of the storage fixes, with `memory=256MiB`. 32 clients each appended to and read a row of 16 MB, while owners were killed.

**Symptom:** In every run, a surviving server exited with `OutOfMemoryError`. No data was lost.

**Cause:** Three heap dumps each had 130 to 140 MB of copies of large cells, in a heap of 192 MiB. An item that exceeded its pool ran alone only within that pool, so a
read, a flush and a merge held their copies at once. `MutationEvaluator` also kept 36 MB of its last mutation.

**Fix:** Reads, flushes and merges reserve their excess in one shared overflow queue (`ReadQueue.Reservation.awaitExcess`). Its holder waits only for I/O or its client,
and yields between two steps after 2 s. The evaluator drops its copies after each mutation.

**Cost:** On a small server, such rows wait for each other. In two of four runs on a busy machine, 2 and 4 of about 600 reads timed out. None did in two runs before the fix.

**Remaining risk:** A load and a replay each still exceed their pool by one row, outside the overflow. Both can wait for a flush, so they would deadlock in it. By
arithmetic, the simultaneous peaks of both, of a compound mutation and of the overflow exceed the least heap.

**Test:** `OversizedItemMemoryTest`.
