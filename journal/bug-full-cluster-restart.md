# A restart in a full cluster makes ranges unreadable

**Found by** model-run tests of the log and operator areas, which restarted servers with full disks.

**Symptom.** Reads worked before the restart. Afterwards they timed out with "is opening" until space was freed, and `status` named no cause.

**Cause.** `RangeOpener` serves no read before the recovery's flush. `LocalDisk.tryAllocateRunBytes` refuses that flush below half of the reserve, and nothing
reserves space for unflushed records. A crash or an eviction takes the same path.

**Open.** No fix was attempted, for lack of time. Recoveries could use more of the reserve, or the replayed memtable could serve reads.

**Test,** expected to fail: `FullDiskScenarioTest.rangeIsReadableAfterARestartOfAFullCluster`.
