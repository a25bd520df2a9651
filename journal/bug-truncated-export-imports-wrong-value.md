# Import stored the partial last value of a truncated export

- **Found by** a model-run test of clients and connectors.
- **Symptom:** an export that ended inside a value replaced the counter 1234567 with 123, and exited with 0.
- **Cause:** a record without the field `_rowshard` counted as one that a user had added.
- **Fix:** a record without a value in that field is rejected if the file also ends without a line break. Some spreadsheets omit the last line break, so its absence alone is accepted. The format has no trailer, so a cut between records, or inside a last `_rowshard` that stays valid, cannot be detected. A first version accepted an empty `_rowshard`, and a model-run attempt to break it stored a counter as text.
- **Test:** `FileRoundTripTest.exportThatEndsInsideAValueHasThatRecordRejected`.
