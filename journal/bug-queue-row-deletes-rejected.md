# In a row used as a queue, a delete of 1,000 live columns is rejected

**Found by** a model-run test of the stress area, which repeatedly deleted from a row's first column to an advancing offset.

**Symptom.** The 66th delete failed with "covers more than 65536 columns".

**Cause.** `CellResolver` lists all columns of the runs, also those that a memtable's tombstone hides, and `CompoundEvaluation` counts them.

**Open.** No fix was attempted, for lack of time. Hidden columns could be left out of the listing.

**Test,** expected to fail: `ColumnRangeDeleteScenarioTest.deleteOfFewLiveColumnsAfterManyDeletedOnesIsSaved`.
