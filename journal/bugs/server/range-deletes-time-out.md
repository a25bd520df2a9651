# Deletes that cover over 440 stored columns are ten times slower, and time out

**Found by** a model-run test of the storage area, which wrote `Delete.maxTimestamp` to 12,000 flushed rows.

**Symptom.** With 450 columns in each row, over half of the deletes failed after 30 s. With 400, all were saved in 8 s.

**Cause.** A shared `LoadRound` gave each listing 64 KiB, and discarded larger ones. Each delete then needed a shared and an exclusive round. The read-ahead of
`RangeLoader` did not shrink, so each row was read about 64 times.

**Fix.** A range reserves twice its largest recent listing for each one, up to 4 MiB, so a round reads ahead only for as many deletes as it can keep.

**Tests:** `ColumnRangeDeleteScenarioTest.batchOfDeletesByTimestampIsSavedInRowsOf450Columns`,
`ColumnRangeDeleteTest.batchOfDeletesReadsEachWideRowAboutOnce`.
