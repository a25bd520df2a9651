# A failed restore left only its first table

**Found by** a model-run test of backups.

**How it showed.** A server and the active coordinator died at the end of a restore of two tables. One of them existed afterwards.

**Cause.** Each table had its own checks, and the first table's creation made the second one's fail. Metadata changes have no rollback.

**Fix.** All checks precede the first table, and `addTable` and `copyTable` can no longer throw.

**Test.** `BackupScenarioTest.failedRestoreCreatesNoTable`.
