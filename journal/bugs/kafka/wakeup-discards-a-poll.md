# A pause or resume during a rebalance makes Connect discard records

**Found by:** The simulation of Connect's worker, at seed 8, after the two fixes for refused batches.

**Symptom:** An offset was committed, although earlier records had never reached the task.

**Cause:** A pause or resume wakes the consumer up. If that interrupts a revocation's commit, `WorkerSinkTask` stores the `WakeupException`, and throws it after the consumer's poll has returned. It then ignores the exception, and that poll's records are gone. If the wakeup interrupts an assignment, Connect skips `open` and ignores the partitions' commits until the next rebalance.

**Fix:** `PartitionControl` pauses all partitions from a revocation until the next batch, so that poll is empty. A partition without `open` is rewound to its first delivered record, which restores its commits. If it could not be paused after a revocation, the task stops, because it cannot read the committed offset.

**Cost:** An idle task polls every 100 ms. A task stops if a pause or resume falls into the assignment of a rebalance. A rebalance in the first poll after a resume delays the task until its next commit.

**Tests:** `WorkerSimulationTest`, `PartitionControlTest`.
