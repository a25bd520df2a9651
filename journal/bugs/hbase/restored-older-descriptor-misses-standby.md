# A descriptor from before 0.2.0 missed the standby of a table restored after finalization

- **Found by** a model's review of [the fix for upgraded tables](standby-lacked-older-descriptor.md).
- **Symptom:** the table came from a snapshot that was taken while its schema was still in `hbase:schemas`. It had its descriptor, but its standby had none.
- **Cause:** only `upgrade finalize` and a schema change moved that row into the table.
- **Fix:** `restoreSnapshot` and `backup restore` move the schemas of the tables that they have restored, and those of all tables if they restore `hbase:schemas`. `replication create` cannot do it: coordinators read no rows, and its client is connected only to the standby's cluster.
- **Cost:** in a cluster with `hbase:schemas`, the restore of a table without a schema reads one row there. If that fails, the table is restored, and the error names `upgrade finalize` as the remedy. A restore by a client of 0.3.0 still needs that command.
- **Tests:** `SchemaChangeTest.restoredVersion2TableHasItsOwnSchema` and `version2TableGetsItsSchemaWhenTheSchemaTableIsRestoredLater`, and `SnapshotUpgradeTest.restoresTheBackupInANewCluster`.
