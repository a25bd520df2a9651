# A purge of a dropped, restored table omits later snapshots of its source

**Found by** a model-run attempt to break the fixes of backups.

**How it showed.** The purge succeeds while such a snapshot holds the rows.

**Cause.** Only the snapshots that exist at the drop are marked.

**Fix.** Open. Dropped tables' records are pruned, so their origins need a place in the history of pruned names.

**Test.** `BackupScenarioTest.purgeOfADroppedTableNamesLaterSnapshotsOfItsSource` is expected to fail.
