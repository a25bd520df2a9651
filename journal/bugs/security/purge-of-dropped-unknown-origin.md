# The purge of a dropped table with an unknown origin omitted later snapshots

- **Found by** a model-run test of the operator's tools.
- **Symptom:** a table that commit a0193c9c had restored was dropped, and its source was snapshotted. The purge succeeded, and a restore of that snapshot returned the rows.
- **Cause:** the drop marked only the existing snapshots. `Metadata.findDropVersion` relates later ones by the origin's name, which this table lacked.
- **Fix:** a dropped table with an unknown origin matches every origin, as a live one does. After its record is pruned, the hash of the empty name stands for that. Release 0.3.0 keeps this entry, and matches nothing with it.
- **Cost:** the purge of that name lists every snapshot whose table has not been purged since the drop. A record that an earlier release has already pruned is not covered.
- **Test:** `UnknownOriginScenarioTest.purgeOfTheDroppedTableNamesLaterSnapshotsAlsoAfterItsRecordIsPruned`.
