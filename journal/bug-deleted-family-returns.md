# An interrupted deleteColumnFamily could not be repeated

- **Found by** a model-run test of the hbase area, which killed the caller during the deletion.
- **Symptom:** the repeated call was refused, scans returned the remaining cells, and a new family of that name inherited them.
- **Cause:** the family left the descriptor before the second pass, and nothing recorded that the pass was pending.
- **Fix:** the schema marks the family until its cells are gone. Reads omit a marked family, and every change of the descriptor completes its deletion.
- **Cost:** while a marker exists, each call that names no family takes one more round trip.
- **Test:** `SchemaChangeTest.repeatedCallCompletesTheDeletionOfAWideRow`.
- **Open:** servers do not know schemas. A write that the adapter accepted before the deletion, and that stays buffered or is retried until its end, leaves its cells.
  `bufferedRowDoesNotReachADeletedFamily` is expected to fail.
