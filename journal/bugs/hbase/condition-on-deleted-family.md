# A pending checkAndMutate applied because the family of its condition was deleted

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A delayed `ifNotExists` of an existing cell returned true and saved its put, after another connection had deleted the family of that cell.

**Cause:** `WriteFences` tested a compound's steps, but not its condition.

**Fix:** It tests the condition's column too. The adapter takes a conditional write's table version from one schema that permits both the condition and the
write.

**Test:** `SchemaChangeTest.pendingWriteFailsIfTheFamilyOfItsConditionIsDeleted` and `conditionsMayTestAFamilyWhoseDeletionIsPendingInTheCachedSchema`.
