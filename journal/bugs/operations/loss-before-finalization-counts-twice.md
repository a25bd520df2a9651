# A loss from before the finalization let a replay count twice

**Found by** a model-run test of upgrades.

**Symptom.** After `upgrade finalize`, a lost key without an event time was applied again, and no repair was pending.

**Cause.** Cluster version 1 stores no loss number, and neither the finalization nor a restore added one.

**Fix.** The finalization of version 3 numbers each such bound whose keys have not expired, also in clusters that are at version 2. So does the restore of an earlier snapshot.

**Cost.** The owners of those ranges fail over once, and the tables need `finish-repair`.

**Test.** `ReplayAfterLossScenarioTest.lossBeforeFinalization`.
