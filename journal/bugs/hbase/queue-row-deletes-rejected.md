# In a row used as a queue, a delete of 1,000 live columns is rejected

**Found by** a model-run test of the stress area, which repeatedly deleted from a row's first column to an advancing offset.

**Symptom.** The 66th delete failed with "covers more than 65536 columns".

**Cause.** `CellResolver` listed all columns of the runs, also those that a memtable's tombstone hid, and the memtables' expired ones.

**Fix.** Only live columns count. A `ColumnListing` omits the deleted ones as it reads, so they take no memory either. `ColumnMerger` finds them without
copying the memtables' cells.

**Tests:** `ColumnRangeDeleteScenarioTest.deleteOfFewLiveColumnsAfterManyDeletedOnesIsSaved`, `ColumnRangeDeleteTest`.
