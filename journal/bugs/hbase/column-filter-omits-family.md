# A read with a column filter omitted families that the cached descriptor lacked

- **Found by** a model-run test of the hbase area, which read on one connection after another had added a family.
- **Symptom:** filtered gets and scans omitted saved cells for 5 s, or permanently after `table drop` and `table create`.
- **Cause:** `ReadPlan` took the cached families for all that exist, in its column selection and its column limits. A lease also used the descriptor of a dropped table.
- **Fix:** a read that names no family also selects every column outside the known families, and the client filters those. Leases come from the current table.
- **Cost:** for such a read, servers no longer limit the columns of a row, as for `FirstKeyOnlyFilter` and `RowCounter`, nor the rows under a column filter.
- **Test:** `SchemaChangeTest.readsIncludeAFamilyThatTheCachedDescriptorLacks`.
