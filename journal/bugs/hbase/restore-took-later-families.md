# A restored HBase table got the families of a later table with its source's name

- **Found by** a model-run test of the clients and connectors.
- **Symptom:** a table from a snapshot of commit a0193c9c had another table's descriptor, and refused puts to its own family.
- **Cause:** that snapshot lacks its source's ID, so the adapter took the descriptor with the highest ID in the row of that name.
- **Fix:** IDs ascend, so the source's is below that of the snapshot's copy. A restore stores the latter as `origin_id_limit`, and the adapter ignores descriptors from there on. If the earlier adapter has deleted the source's descriptor, the table has none. Taking a row's only descriptor would not do, because that can be the later table's.
- **Cost:** one stored field, which release 0.3.0 preserves and ignores. A table that an earlier release has already restored keeps the former rule; `modifyTable` corrects it.
- **Test:** `SnapshotUpgradeTest.restoredTableIgnoresALaterTableOfItsSourcesName`, for a snapshot and a backup.
