# The standby of an HBase table from before 0.2.0 had no descriptor

- **Found by** a model-run test of the clients and connectors.
- **Symptom:** after a switchover, `getDescriptor` threw, any family was accepted, and a delayed put revived a deleted JanusGraph edge.
- **Cause:** such a schema stayed in a row of `hbase:schemas` until the table's next change, and a standby mirrors only the table's metadata.
- **Fix:** `finalizeUpgrade` moves these schemas into their tables, from where existing standbys and later snapshots get them. The client does it, because coordinators read no rows, so `SchemaRow` moved there. A move at the adapter's first read would miss every table that only identities without role `admin` use.
- **Cost:** in a cluster with `hbase:schemas`, finalization reads one row for each table without a schema. It fails while that table is unavailable, and may be repeated. A [later restore](restored-older-descriptor-misses-standby.md) moves them too.
- **Test:** `SnapshotUpgradeTest.finalizationMovesEverySchemaIntoItsTable`.
