# An upgraded HBase table was restored under another name without its descriptor

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A table of a0193c9c was snapshotted after the upgrade. Restored under a new name, it had no descriptor and accepted an unknown family. Restored
under the name of a deleted table of a0193c9c, it had that table's descriptor and refused its own family.

**Cause:** A version 2 schema moves into the table's metadata only at its next change. Until then, `SchemaRow.decodeSchema` gave a restored table the latest
descriptor of its new name.

**Fix:** A snapshot records its source's ID, and a restored table takes the descriptor of its origin's name and ID. An earlier release's snapshot has no ID, so
its table takes the latest descriptor of the origin's name.

**Cost:** The stored field `TableInfo.origin_table_id`.

**Test:** `SchemaChangeTest.version2TableRestoredUnderANewNameRejectsAnUnknownFamily`, `version2TableRestoredUnderADeletedNameKeepsItsFamilies` and
`version2TableRestoredTwiceIgnoresALaterTableOfItsFirstName`.
