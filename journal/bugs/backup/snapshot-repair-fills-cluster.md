# The repair of runs that snapshots share fills the cluster

**Found by** a model-run test of the operator area, which took 14 snapshots of an unchanged table and stopped one of four servers.

**Symptom.** After 70 s the other disks had grown from 250 to 830 MiB, and all writes failed with "the cluster is full", also after the server's return.

**Cause.** In `RangeCompactor.createRepair`, each range that references a damaged run writes its own copy. A run that N snapshots shared was then stored N + 1
times. A decommission, a disk's replacement, a relocation and the repair of shards took the same path.

**Fix.** A snapshot's range repairs a run by copying its bytes, so all copies are interchangeable, and commits at once. The coordinator remembers the first
copy (`SnapshotRunCopies`). When another range commits, it substitutes each earlier copy whose replicas are all verified, has the duplicates deleted,
and assigns the range to its owner again.

**Cost.** The table keeps a copy of its own, so the run is stored twice. So does each restored table. Several ranges may still copy a run before their
duplicates are deleted, and a change of the active coordinator during the repair can leave one more copy.

**Tests:** `FullDiskScenarioTest.repairOfARunThatSnapshotsShareDoesNotFillTheCluster` and `snapshotsShareTheirRunsAfterADecommission`.
