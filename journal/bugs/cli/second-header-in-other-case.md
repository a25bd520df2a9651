# A second header in another case swapped the later values

- **Found by** a model-run attempt to break the fixes of import.
- **Symptom:** concatenated files with the headers `key,debit,credit` and `Key,credit,debit` imported with exit code 0, a row `Key`, and credits as debits.
- **Cause:** the search for a second header compared names exactly, although the first header may have any case.
- **Fix:** a record that has the key column's name and another one in any case, does not repeat the header, and whose key is no number, stops the import. Testers found that it refused `2,Name,Key` without the last condition, and missed headers with a year if any number exempted a record.
- **Cost:** a real record with two such values must come from JSON Lines.
- **Test:** `FileRoundTripTest.differentSecondHeaderStopsTheImport`.

[One rule](../../design/interfaces/export-metadata.md#one-rule-for-a-second-header) has since replaced the guesses about headers.
