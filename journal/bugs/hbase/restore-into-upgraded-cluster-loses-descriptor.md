# A table restored into another upgraded cluster had no descriptor

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** Two clusters upgraded from a0193c9c had a table of one name. Restored from one into the other, it had no descriptor and accepted any family. Also,
a disabled table with a version 2 schema was restored as enabled.

**Cause:** A regression from `origin_table_id`: `SchemaRow` looked up the source cluster's ID in the target cluster's row. It also ignored the origin's
`disabled` column.

**Fix:** A table that is restored under its own name takes the latest descriptor of that name if the row lacks its origin's ID. A restored table takes its
origin's enabled state if that ID is known.

**Cost:** As before that field, the descriptor is then that of the target cluster's table. A backup contains the table's own descriptor only after the upgrade
step `modifyTable`.

**Test:** `SchemaChangeTest.version2TableOfAnotherClusterTakesTheLatestDescriptorOfItsName` and `disabledVersion2TableIsRestoredAsDisabled`.
