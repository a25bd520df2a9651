# An interrupted deleteColumnFamily could not be repeated

- **Found by** a model-run test of the hbase area, which killed the caller during the deletion.
- **Symptom:** the repeated call was refused, scans returned the remaining cells, and a new family of that name inherited them.
- **Cause:** the family left the descriptor before the second pass, and nothing recorded that the pass was pending.
- **Fix:** the schema marks the family until its cells are gone. Reads omit a marked family, and every change of the descriptor completes its deletion.
- **Cost:** while a marker exists, each call that names no family takes one more round trip.
- **Test:** `SchemaChangeTest.repeatedCallCompletesTheDeletionOfAWideRow`.
- **Second cause:** servers did not know schemas, so a write that stayed buffered or was retried throughout a deletion or `disableTable` was saved.
- **Second fix:** each write names the table version that permitted it, and the change fences the family or table against earlier versions in the same commit.
- **Its cost:** 16 bytes per write, and the stored fields `TableInfo.min_write_version` and `column_fences`. Writes fail from the commit on, not from the end of their lease.
  Deleting over 64 families at once also fails other families' writes for up to 5 s.
- **Its tests:** `SchemaChangeTest.bufferedRowDoesNotReachADeletedFamily`, `deletionFailsOnlyTheBufferedRowsOfItsFamily` and `bufferedRowFailsOnlyWhileItsTableIsDisabled`.
