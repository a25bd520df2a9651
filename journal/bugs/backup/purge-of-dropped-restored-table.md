# A purge of a dropped, restored table omitted later snapshots of its source

**Found by** a model-run attempt to break the fixes of backups.

**How it showed.** The purge succeeded while such a snapshot held the rows.

**Cause.** Only the snapshots that existed at the drop were marked.

**Fix.** A purge also names the snapshots with a dropped table's origin, unless their table was purged after the drop. The history of pruned names keeps the origin and the drop's version.

**Cost.** The stored field `PrunedTableNames.restored_tables`, at most 30 KB.

**Test.** `BackupScenarioTest.purgeOfADroppedTableNamesLaterSnapshotsOfItsSource`, `BackupScenarioTest.purgeOfAPrunedTableNamesLaterSnapshotsUntilItsSourceIsPurged`.
