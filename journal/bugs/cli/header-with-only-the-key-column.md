# A header that shared only the key column was imported as a row

- **Found by** a model-run test of clients and connectors, as a lead.
- **Symptom:** in concatenated files, or below the title `Sorted by,key`, the later records got the first line's column names. Import exited with 0 and printed nothing.
- **Cause:** a second header was recognized only by a second shared name, a byte order mark or another position of the key column.
- **Fix:** a record without a number, whose key is the key column's name, stops the import if the record above it has a number. Among records of text alone it can be a real row, as `word` is in a dictionary, so import names the ambiguity and continues.
- **Cost:** such a real row below a record with a number must come from JSON Lines.
- **Test:** `FileRoundTripTest.differentSecondHeaderStopsTheImport`.

[One rule](../../design/interfaces/export-metadata.md#one-rule-for-a-second-header) has since replaced the guesses about headers.
