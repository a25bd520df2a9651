# A row with over 65,536 columns stopped deleteColumnFamily

- **Found by** a model-run test of the hbase area, which deleted a family with a row of 86,400 columns.
- **Symptom:** every attempt failed at that row, after deleting the cells of others.
- **Cause:** one `Delete` named all of a row's columns.
- **Fix:** each mutation deletes at most 8,192 columns.
- **Test:** `SchemaChangeTest.repeatedCallCompletesTheDeletionOfAWideRow`.
