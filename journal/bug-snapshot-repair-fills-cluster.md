# The repair of runs that snapshots share fills the cluster

**Found by** a model-run test of the operator area, which took 14 snapshots of an unchanged table and stopped one of four servers.

**Symptom.** After 70 s the other disks had grown from 250 to 830 MiB, and all writes failed with "the cluster is full", also after the server's return.

**Cause.** In `RangeCompactor.createRepair`, each range that references a damaged run writes its own copy. A run that N snapshots share is then stored N + 1
times.

**Open.** No fix was attempted, for lack of time. The missing replica could be copied once, and replaced in all manifests.

**Test,** expected to fail: `FullDiskScenarioTest.repairOfARunThatSnapshotsShareDoesNotFillTheCluster`.
