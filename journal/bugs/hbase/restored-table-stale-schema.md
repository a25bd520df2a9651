# A restored HBase table had no descriptor, and obeyed the old cluster's schema

- **Found by** model-run tests of the hbase and backup areas, which restored a table with `hbase:schemas` in a new cluster.
- **Symptom:** `getDescriptor` threw, and `listTableDescriptors` threw for all tables. After a repair with `modifyTable`, connections ignored `disableTable` and `deleteColumnFamily`.
- **Cause:** schemas were columns of `hbase:schemas`, keyed by table ID, and a restore assigns a new ID. Leases took the highest ID in the row for the current one.
- **Fix:** the schema is a field of the table's metadata, which snapshots and backups copy. A schema of the earlier formats is looked up by the real ID, and a restored table
  without one takes the latest descriptor of its name, because old backups lack the source's ID. Listings omit tables without a descriptor.
- **Cost:** schema format 3 and the command `ChangeTable`, for which [protocol version 4](old-adapter-schema-diverges.md) refuses older adapters and nodes. A schema change needs role `admin` and an active
  coordinator. The cluster map grows by each descriptor, which is limited to 128 KiB.
- **Test:** `SchemaChangeTest.restoredTableHasTheDescriptorOfItsSnapshot`, `descriptorOfFormatVersion2SurvivesARestoreAndMovesIntoItsTable` and `listingOmitsATableWithoutADescriptor`.
