# Deletes that cover over 440 stored columns are ten times slower, and time out

**Found by** a model-run test of the storage area, which wrote `Delete.maxTimestamp` to 12,000 flushed rows.

**Symptom.** With 450 columns in each row, over half of the deletes failed after 30 s. With 400, all were saved in 8 s.

**Cause.** A shared `LoadRound` gives each listing 64 KiB, and discards larger ones. Each delete then needs a shared and an exclusive round. The read-ahead of
`RangeLoader` does not shrink, so each row is read about 64 times.

**Open.** No fix was attempted, for lack of time. Truncated listings could shrink the read-ahead, and the listings of a round could share one budget.

**Test,** expected to fail: `ColumnRangeDeleteScenarioTest.batchOfDeletesByTimestampIsSavedInRowsOf450Columns`.
