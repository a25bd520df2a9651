# One range's replay exhausted the heap of every successor

**Found by** a model-run test of the log area, which cut a busy owner off from the coordinators.

**Symptom.** After 15 s without a coordinator, each successor exited with `OutOfMemoryError`, also after each restart.

**Cause.** Flushes that no manifest lists still admit writes, so one range needed 400 MiB of log. `LogRead` never dropped its first range, whatever the replay pool permitted.

**Fix.** A range that does not fit alone is read in log order (`PrefixRead`), and each part is replayed and flushed. This also covers a successor with less `memory`,
and logs that earlier releases left, so owners need no new limit.

- Only the last flush is committed. A retry or another owner starts from the manifest again.
- Between parts a recovery holds no reservation. Otherwise it could wait for replay memory whose holder waits for its session memory.
- An append's suffix may extend a cell that an earlier part has flushed. `FlushedBases` reads it back. The suffix renews that cell, so no row expires until the last part is replayed.

After an accepted loss, a suffix in a later part whose own base is lost may extend an expired value.

**Cost.** Such a range reads its segments one after another, and opens with one run for each part.

**Test.** `RangeOpenerTest`, `LogRecoveryTest`, `ReplayInPartsTest` and `MemoryLimitScenarioTest`.
