# On JDK 25, `close` in a stopped `ForkJoinPool` filled the heap

- **Found by** a model-run attempt to break the fix of [nested flushes](nested-flush-takes-failure.md), which caused it.
- **Symptom:** after `shutdownNow`, a task that closed its client during an outage retained 50 MiB a second, and ended with `OutOfMemoryError` and 100 unsaved increments.
- **Cause:** in a stopping pool, JDK 25's `managedBlock` throws `InterruptedException` at once. `FutureWaits.join` tried again, with a new dependent of the future each time.
- **Fix:** after an interrupt, it waits for the same latch without the pool.
- **Test:** `FutureWaitsTest.interruptedJoinAddsOneDependent`.
