# A declared majority that restarted before its return lost writes in silence

**Found by** a model-run test of the documented limits.

**Symptom.** 50 rows that a cut-off majority saved after `--machines-are-stopped` were in no window, and `status` was healthy.

**Cause.** A new incarnation counted as proof that the old process had stopped before the declaration.

**Fix.** Each server that returns with its data directory counts as returned. The ends of its replicas cannot decide it, because a stopped log also has groups above its committed LSN.

**Cost.** Machines that were really off cause a false alarm when they return with their disks, which `finish-repair` clears.

**Test.** `LogLeaseScenarioTest.majorityThatWasNotStoppedKeepsItsFilesAndExtendsTheReports`.
