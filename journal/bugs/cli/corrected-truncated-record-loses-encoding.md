# A corrected truncated record was imported without its export's encodings

- **Found by** a model-run attempt to break the fixes of import.
- **Symptom:** the last record of an export with `--key-encoding hex` was cut, rejected and corrected. Its import exited with 0, and stored the counter under the key's hexadecimal text.
- **Cause:** a truncated record has no metadata, and the rejected one got its encodings only from import's flags.
- **Fix:** it gets the key column and the encodings of the previous record. If it is the only record, nothing in the file names them, and import needs the export's flags.
- **Test:** `TruncatedExportTest.correctedRejectionKeepsTheEncodingsOfThePreviousRecord`.
