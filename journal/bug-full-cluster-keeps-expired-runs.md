# A full cluster stays full after a shorter time to live has expired every row

**Found by** a model-run test of the operator area, which followed the advice in the error of a full cluster.

**Symptom.** After one increment with an idempotency key, a time to live of 1 s freed no byte, and writes to all tables kept failing.

**Cause.** `CompactionPolicy` drops no run behind one that has rows and a live key. That run must first be rewritten, but `RangeCompactor` starts no job in a
full cluster. A range's newest run is never dropped either.

**Open.** No fix was attempted, for lack of time. Rewrites with a small output could use the reserve, one at a time.

**Test,** expected to fail: `FullDiskScenarioTest.shorterTimeToLiveFreesAFullCluster`.
