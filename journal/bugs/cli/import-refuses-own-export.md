# Import refused exports made with `--key-column` or `--columns`

**Found by** a model-run test of the command line and its files.

**How it showed.** It found no key column, or rejected rows that had only a key.

**Cause.** The key column was recorded only if a cell was named `key`, and columns were selected after the scan.

**Fix.** Any key column other than `key` is recorded, `_rowshard` also identifies a header, and the scan selects the columns.

**Test.** `DataFidelityTest.importNeedsNeitherTheKeyColumnNorTheSelectionOfTheExport`.
