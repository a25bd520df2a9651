# Overwritten and deleted columns are not recognized as garbage

**Found by** a model-run test of the storage area, which compared the stored and live sizes of idle tables.

**Symptom.** A table whose puts overwrote one column and added another stayed at 8 times its live size. One whose largest of 41 columns was deleted stayed at 40
times.

**Cause.** `RowSample.estimateHiddenShare` counts nothing as overwritten unless both versions start with the same column, and takes the ratio of cell counts as
the ratio of bytes.

**Open.** No fix was attempted, for lack of time. Runs could sample cells with their sizes, which changes the run format.

**Tests,** expected to fail: `ColumnGarbageScenarioTest.overwrittenColumnIsRemovedIfEachPutAlsoAddsAColumn`,
`ColumnGarbageScenarioTest.deletedLargeColumnIsRemovedBesideManySmallOnes`.
