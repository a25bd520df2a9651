# After a full cluster and a failover, a standby can report a renewed row as absent

**Found by** a model-run review of [the fix that frees a full standby](../standby/full-cluster-never-expires.md), and shown in the simulator. Release 0.3.0 does so for any standby that lags by a time to live.

**Symptom.** A standby's range deletes expired runs in a full cluster, and changes its owner before it has caught up. A row that the primary has kept renewing is absent until then.

**Cause.** Only the owner's memory records that the range has expired cells without the primary's confirmation. A fix must store that cutoff in the manifest, and carry it through splits and merges.

**Test.** Expected to fail: `StandbyForcedExpiryScenarioTest.nextOwnerDoesNotReportARenewedRowAsAbsent`.
