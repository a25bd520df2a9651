# SyncTable failed with --ignoreTimestamps=true

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** The job failed with `NoSuchColumnFamilyException` for a family of binary data.

**Cause:** The job makes shallow copies of cells, for which HBase uses the whole backing array as the key of a mutation's family map. The adapter validated
those keys.

**Fix:** `Mutations.listFamilies` takes the families from the cells.

**Cost:** Further passes over the cells of each mutation, not measured.

**Test:** `TableCallTest.putAcceptsACellWhoseFamilyIsASliceOfAnArray`.
