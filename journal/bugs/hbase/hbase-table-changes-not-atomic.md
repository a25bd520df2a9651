# HBase table changes took several steps in the caller

- **Found by** a model's review of the adapter's code and of the journal.
- **Symptom:** by reading, a crash or timeout in `truncateTable` lost the table, its descriptor, split keys or grants. `deleteTable` could drop a table that had been enabled since its check.
  A refused time to live left the rest of the descriptor changed. An outage of the range of `hbase:schemas` stopped all tables after 5 s.
- **Cause:** the schema was a row of another table, so no step could change it together with its own table.
- **Fix:** the coordinator's `ChangeTable` replaces the schema and time to live, drops the table or truncates it, in one batch and only at the version that the caller checked.
  A truncated table's successor stays hidden until no server accepts writes for the old one. Any server renews a lease, from the cluster map.
- **Cost:** that of [the new format](restored-table-stale-schema.md).
- **Test:** `ConditionalTableChangeTest`, `TableChangeScenarioTest.putAfterVisibleTruncationIsNotSavedInDroppedTable` and `SchemaChangeTest.truncationKeepsTheGrantsAndIgnoresADelayedDrop`.
- **Open:** a connection's first call to a table without a schema of format 3 still reads `hbase:schemas`.
