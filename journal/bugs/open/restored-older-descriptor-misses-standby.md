# A descriptor from before 0.2.0 misses the standby of a table restored after finalization

- **Found by** a model's review of [the fix for upgraded tables](../hbase/standby-lacked-older-descriptor.md).
- **Symptom:** the table comes from a snapshot that was taken while its schema was still in `hbase:schemas`. It has its descriptor, but its standby has none.
- **Cause:** only `upgrade finalize` and a schema change move that row into the table. Either is the remedy.
- **Why it is open:** a move during each restore would make all restores depend on the availability of `hbase:schemas`, which a backup may restore later. `replication create` cannot check it: coordinators read no rows, and its client is connected only to the standby's cluster.
- **Test:** `SchemaChangeTest.restoredVersion2TableHasItsOwnSchema`, which is expected to fail.
