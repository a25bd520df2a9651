# Import stored the partial last value of a truncated export

- **Found by** a model-run test of clients and connectors.
- **Symptom:** an export that ended inside a value replaced the counter 1234567 with 123, and exited with 0.
- **Cause:** a record without the field `_rowshard` counted as one that a user had added.
- **Fix:** a record without a value in that field is rejected if the file also ends without a line break. Some spreadsheets omit the last line break, so its absence alone is accepted. [Marks](../../design/interfaces/export-metadata.md#truncation) later made the other cuts detectable. A first version accepted an empty `_rowshard`, and a model-run attempt to break it stored a counter as text.
- **The file of rejected records** gave that record a line break and metadata, so importing the file unedited stored the partial value. A model-run test of the clients saw this by reading. The record now has the property `truncated=true` there, and is rejected until a user removes it. Omitting the line break would not survive a spreadsheet, and omitting the metadata would store a corrected counter as text. **Cost:** one more edit for that record. Earlier releases refuse the property as unknown.
- **Tests:** `FileRoundTripTest.exportThatEndsInsideAValueHasThatRecordRejected`, `TruncatedExportTest`.
