# An upgraded HBase table restores under another name without its descriptor

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A table of a0193c9c was snapshotted after the upgrade. Restored under a new name, it had no descriptor and accepted an unknown family. Restored
under the name of a deleted table of a0193c9c, it had that table's descriptor and refused its own family.

**Cause:** A version 2 schema moves into the table's metadata only at its next change. Until then, `SchemaRow.decodeSchema` gives a restored table the latest
descriptor of its new name. `RowshardAdmin.deleteTable` no longer deletes that descriptor.

**Fix:** Open. Deleting the descriptor with its table would lose it for a restore under the same name. A fix needs the source table's name and ID in
`TableState`, and a restore does not record the ID. To avoid the bug, call `admin.modifyTable(admin.getDescriptor(name))` before the snapshot or backup.

**Test:** `SchemaChangeTest.version2TableRestoredUnderANewNameRejectsAnUnknownFamily` and `version2TableRestoredUnderADeletedNameKeepsItsFamilies`, both
expected to fail.
