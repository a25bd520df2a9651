# Export and import reset all timestamps

**Found by** a model-run test of the command line and its files.

**How it showed.** After an import, newer timestamped puts had no effect, and the time to live had restarted.

**Cause.** The file had no timestamps.

**Fix.** `_rowshard` has them. A plain put with old timestamps would silently lose to newer cells, so importing an export could no longer undo a change. Import therefore deletes the columns and puts them in one `RowMutations`. `--reset-timestamps` imports cells that have expired since the export.

**Cost.** Every export has `_rowshard` unless it is `--plain`. Its import reads each row on the server; the time was not measured. A row of over 32,768 columns takes several mutations.

**Test.** `DataFidelityTest.importRestoresTimestampsOverNewerCells`, `DataFidelityTest.expiredRecordIsRejectedUnlessTimestampsAreReset`, `DataFidelityTest.timestampedRecordMayExceedTheColumnsOfAMutation`.
