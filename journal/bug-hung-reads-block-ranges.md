# An owner that cannot read its runs keeps its ranges

**Found by** a model-run test of the core area, which made an owner's disk reads hang, or cut it off from the holders of a run.

**Symptom.** After 70 s no increment or scan had succeeded, and the range had not moved, although other servers could read the run. With hung reads, `status`
was healthy.

**Cause.** A server's health covers its log and its committed writes, but no reads, and `OpenFailurePolicy` covers only ranges that are not open. Hung disk
reads also occupy all threads of `Pool.READ`, which decodes the reads from other replicas too.

**Open.** No fix was attempted, for lack of time. Disk reads could get their own pool, and a range whose reads keep failing could move.

**Test,** expected to fail: `ImpairedOwnerScenarioTest.rangeIsReadableIfOnlyItsOwnerCannotReachItsRun`. It covers only the partition, since the simulator has no
bounded thread pools.
