# Duplicate copies of snapshots' runs fill the cluster during a repair

**Found by** a model-run test of the fixes for full disks, which emptied one of three disks under a table with 14 snapshots.

**Symptom.** Puts failed intermittently with "the cluster is full" for 15 to 29 s, although the disks were about half full before and after the repair. No data was lost.

**Cause.** Each snapshot copies a shared run before the coordinator [substitutes the first copy](snapshot-repair-fills-cluster.md). These copies may use half of the reserve.

**Failed fix.** One attempt gave these copies a write class that must leave 1.25 times the reserve free. It passed in the simulator. On real processes, the repair did not finish within 90 s in three of three runs,
probably because concurrent copies exhausted the space and all failed. The attempt was withdrawn, since missing replicas are worse than refused writes.

**Fix.** The coordinator substitutes the first copy in all snapshots that share the run, so that only those that have already started copy it. Doing so at its next two ticks still failed 1 of 24 seeds, so it now starts at once, which passed 32 of 32. Deleting the copies in stale commits at once did not help. This was tested in the simulator only.

**Test:** `FullDiskScenarioTest.writesSucceedWhileSnapshotsRepairTheirSharedRuns`.
