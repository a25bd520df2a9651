# A purge succeeded although a deleted HBase family's cells remained

- **Found by** a model-run test of the clients and connectors.
- **Symptom:** after the caller of `deleteColumnFamily` had crashed, HBase showed no sign of the family, and `table purge` succeeded. `rowshard get` and three run files still had its cells.
- **Cause:** the adapter hides the family first, and deletes its cells afterwards. Only the adapter could decode the marker of that pending deletion.
- **Fix:** the schema's framing is now `StoredSchema`, which the coordinator reads too, so the fix covers existing markers, older adapters and restored tables. A purge is incomplete while a marker exists. It is also incomplete if a column fence is above its version, because the cells were then deleted after its start. `--resume` starts again once no marker remains. No new field is stored.
- **Cost:** a deletion that starts during a purge makes it incomplete too. A client of 0.3.0 reports the cause as a late expiry.
- **Test:** `PurgeScenarioTest.purgeIsIncompleteUntilItFollowsTheDeletionOfAFamily` and `purgeBesideTheDeletionOfAFamilySucceedsOnlyWithoutItsCells`; `SchemaChangeTest.purgeNamesAnUnfinishedDeletionAlsoInARestoredTable`.
