# A refused modifyTable erased a family's cells

- **Found by** a model-run test of the hbase area, which changed a descriptor without the necessary grant. Its review of the code also found the race below.
- **Symptom:** the call threw and the family remained, but its cells were gone. Concurrent deletions of a table's only two families erased both.
- **Cause:** the cells were deleted before the write of the descriptor, which was the only check for permission and conflicts.
- **Fix:** the new descriptor is committed first, with a marker for each removed family. `FamilyDeletion` then deletes the cells, and last the marker.
- **Test:** `SchemaChangeTest.refusedChangeDeletesNoCell` and `concurrentDeletionsKeepTheLastFamily`.
