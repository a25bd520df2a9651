# A header repeated in another case, or in part, stopped an import

- **Found by** a model-run test of the fixes to clients and connectors.
- **Symptom:** below a record with a number, the lines `key,N`, `key` or `key,` stopped the import of a file with the header `key,n`. Before [another fix](header-with-only-the-key-column.md), only that line was rejected.
- **Cause:** `CsvHeader.isAmbiguous` took any record that was not equal to the header for a different header.
- **Fix:** the record must have a field that is neither empty nor its column's name, ignoring case.
- **Test:** `FileRoundTripTest.repeatedHeaderIsSkipped`.

[One rule](../../design/interfaces/export-metadata.md#one-rule-for-a-second-header) has since replaced the guesses about headers.
