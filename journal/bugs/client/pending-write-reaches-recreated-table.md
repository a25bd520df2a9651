# A pending write reaches a new table that lacks its family

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A put is pending while its table is dropped, and a table of that name is created or restored without its family. The put is saved, and reads return
its cell.

**Cause:** The client routes pending writes to the new table, which had no fence. `Schemas.renewLease` also permitted any family while a name had no table, as
during a truncation.

**Fix:** Each schema comes with the `column_prefixes` of its families, which snapshots and backups keep. `WriteFences` tests a mutation against them if it was
validated for an earlier version than the table's. A call that finds no table fails with `TableNotFoundException` before it is sent. Rejected: a
`min_write_version` on every new table would also fail valid writes.

**Cost:** A stored field, and a test of each column for up to 5 s after a table's change. A schema that an earlier build stored has no prefixes until its next
change.

**Tests:** In `SchemaChangeTest`: `bufferedRowDoesNotReachATableThatIsCreatedAgainWithoutItsFamily`, `restoredTableAcceptsOnlyTheBufferedRowsOfItsFamilies`,
`truncatedTableAcceptsOnlyTheBufferedRowsOfItsFamilies` and `callsThatFoundNoTableDoNotReachALaterTable`.

**Earlier schemas:** Such a schema is a row of `hbase:schemas`, which the coordinator that restores the table does not decode. A restore without prefixes that reuses a dropped
name therefore sets `min_write_version`, which refuses every write that was validated earlier. Tables under a new name have no such writes.
The test is `bufferedRowDoesNotReachARestoredVersion2TableWithoutItsFamily`.
