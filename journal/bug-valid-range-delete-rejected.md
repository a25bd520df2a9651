# Column-range deletes within the limit are rejected

**Found by** a model-run test of the storage area, which deleted column ranges of wide, flushed rows.

**Symptom.** A delete of 10 columns beside one of 70,000 failed with "covers more than 65536 columns". So did a delete of 50,000 columns with names of 200
bytes.

**Cause.** `CellResolver` takes all columns of any pinned listing that encloses the delete's ranges. `LoadRound` also limits a listing to 14 MiB, which names
above 80 bytes reach before the column limit.

**Open.** No fix was attempted, for lack of time. The listing could be filtered by the delete's ranges, and read in parts.

**Tests,** expected to fail: `ColumnRangeDeleteScenarioTest.smallDeleteIsSavedBesideAnOversizedOne`,
`ColumnRangeDeleteScenarioTest.deleteOfColumnsWithLongNamesIsSaved`.
