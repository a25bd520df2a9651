# One put with a future timestamp kept the expired runs of its range

**Found by** a model-run test of the reports area, which put one cell 2 h ahead into a table with a time to live of 3 s.

**Symptom.** No space was freed, and after 45 s of imports all writes failed with "the cluster is full".

**Cause.** `CompactionPolicy` drops only a prefix of the runs, and a run's expiry is deferred to the highest timestamp of any older run, whatever its keys.

**Fix.** Such runs are [merged with the older ones](../memory/unmerged-runs-exhaust-heap.md), which removes their expired cells. That costs one read of each.

**Tests.** `DeferredExpiryTest` and `FullDiskScenarioTest.expiredRunsAreDroppedAfterAPutWithAFutureTimestamp`.
