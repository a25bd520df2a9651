# Column-range deletes within the limit are rejected

**Found by** a model-run test of the storage area, which deleted column ranges of wide, flushed rows.

**Symptom.** A delete of 10 columns beside one of 70,000 failed with "covers more than 65536 columns". So did a delete of 50,000 columns with names of 200
bytes.

**Cause.** `CellResolver` took all columns of any pinned listing that enclosed the delete's ranges. `LoadRound` limited a listing to 14 MiB of heap, which
names above 80 bytes reached before the column limit. An oversized listing also rejected later deletes, after the row had shrunk.

**Fix.** A delete takes only its own ranges from a listing. `CoveredColumns` applies the same limits to memtables and runs: 65,536 columns, and 16 MiB of
names, because the redo record has a tombstone for each. An oversized listing rejects only the mutation for which it was read.

**Cost.** The one exclusive round of a server may hold a listing of 25 MiB instead of 14. A delete by timestamp that covers over 16 MiB of names is now also
rejected before a flush.

**Tests:** `ColumnRangeDeleteScenarioTest.smallDeleteIsSavedBesideAnOversizedOne`, `ColumnRangeDeleteScenarioTest.deleteOfColumnsWithLongNamesIsSaved`,
`ColumnRangeDeleteTest`.
