# A purge ignored snapshots of related tables

**Found by** a model-run test of backups.

**How it showed.** A purge of a restored table succeeded while a later snapshot of its source held the deleted value. So did one after `backup restore --suffix`, and a purge of the source beside a snapshot of the restored table.

**Cause.** A restore marked only the snapshots that existed at that time.

**Fix.** A restored table records the first name of its data, which snapshots and backups copy. A purge names the snapshots with the same origin. Dropping a restored table marks them, because its own record is later pruned.

**Cost.** The stored field `TableInfo.origin_name`. A purge now reports a related table's snapshots unless that table was purged in between. Tables that earlier releases restored have no origin. Dropped tables needed [another fix](purge-of-dropped-restored-table.md).

**Test.** `BackupScenarioTest.purgeNamesLaterSnapshotsOfTheSourceUntilThatIsPurged`, `BackupScenarioTest.purgeNamesSnapshotsAcrossARestoreWithASuffix`.
