# Appends to rows of 16 MB and a failover exhaust a small heap

**Found by:** a model-run test of the storage fixes, with `memory=256MiB`. 32 clients each appended to and read a row of 16 MB, while owners were killed.

**Symptom:** In three of three runs, a surviving server exited with `OutOfMemoryError`. No data was lost. Runs with at most 12 clients, one without a kill, and a
shorter one with `memory=1024MiB` passed.

**Cause:** Inferred, without a heap dump. An item that exceeds its pool runs alone only within that pool (`ReadQueue.grantMemory`). A flush, a merge, a load, a read
and a replay can each hold copies of a large cell at once, in a heap of 192 MiB.

**Open:** It was found too late for a safe fix. One server-wide permit for such items would bound them, but a replay's flush must inherit it, or it deadlocks.

**Test:** `OversizedItemMemoryTest` is expected to fail: a read and a flush of 10 MB cells exceed two pools at once. It counts reservations, and exhausts no heap.
