# Import of concatenated CSV files stored values in the wrong columns

**Found by** a model-run test of clients and connectors.

**How it showed.** `speed=90 weight=3500` was stored as `fuel=90 speed=3500`.

**Cause.** Import rejected the second header as one bad record, or stored it as a row, and read on with the first.

**Fix.** It stops at a different header: before any write for an export, and at that line for other files. Without `_rowshard`, a header has the key column's name together with another name of the first one, or with a byte order mark. A first version missed a moved key column, and took an empty field for the name of an unnamed one; a model-run attempt to break it showed both.

**Cost.** A real record of that form needs JSON Lines. A plain header that shares only the key column is a valid record, and is imported as one.

**Test.** `FileRoundTripTest.differentSecondHeaderStopsTheImport`.

[One rule](../../design/interfaces/export-metadata.md#one-rule-for-a-second-header) has since replaced the guesses about headers.
