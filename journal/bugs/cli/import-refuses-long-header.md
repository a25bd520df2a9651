# Import refused an export whose header exceeded 65,536 characters

- **Found by** a model-run test of clients and connectors.
- **Symptom:** an export of 4,000 columns failed with "found no header".
- **Cause:** the searched prefix ended inside a quoted name, or before `_rowshard`.
- **Fix:** the prefix includes the whole first record, up to the longest header that export writes. A first version took an inch mark for an opening quote and buffered the whole file, as a model-run attempt to break it showed.
- **Test:** `FileRoundTripTest.exportMayHaveTheMostColumnsThatExportWrites`, `quoteInsideAHeadersNameDoesNotBufferTheFile`.
