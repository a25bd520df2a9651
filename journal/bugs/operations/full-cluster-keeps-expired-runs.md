# A full cluster stays full after a shorter time to live has expired every row

**Found by** a model-run test of the operator area, which followed the advice in the error of a full cluster.

**Symptom.** After one increment with an idempotency key, a time to live of 1 s freed no byte, and writes to all tables kept failing.

**Cause.** `CompactionPolicy` drops no run behind one that has rows and a live key, and never a range's newest run. Such a run must be rewritten, but
`RangeCompactor` started no job in a full cluster.

**Fix.** In a full cluster, each server runs one garbage merge at a time, the one with the least output first. Its estimated output must be at most 256 MiB,
and either half of its input or without rows. It may use three quarters of the reserve. This also removes deleted and overwritten rows.

**Cost.** If a snapshot keeps the inputs, the merge uses the reserve and frees nothing. A range with more live data than these limits still waits for space.

**Tests:** `FullDiskScenarioTest.shorterTimeToLiveFreesAFullCluster`, `ReclamationTest`.
