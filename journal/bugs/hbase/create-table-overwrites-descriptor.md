# createTable undid another client's modifyTable

- **Found by** a model-run test of the hbase area, which modified a table as soon as it existed.
- **Symptom:** `getDescriptor` threw, and a family that had been added was gone.
- **Cause:** the descriptor was written after the table had been created, and unconditionally.
- **Fix:** the schema is a field of the table's metadata, and part of the command that creates the table.
- **Test:** `SchemaChangeTest.tableIsNeverVisibleWithoutItsDescriptor`.
