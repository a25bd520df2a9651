# A filter condition matched a cell of a deleted family

**Found by:** A model-run test of the HBase adapter's fixes, on real processes.

**Symptom:** After an interrupted `deleteColumnFamily`, `checkAndMutate` with a filter on that family succeeded, although `exists` was false.

**Cause:** `FilterCondition` did not omit the families whose deletion is pending.

**Fix:** It omits them, as `ReadPlan` does.

**Test:** `FilterConditionTest`.
