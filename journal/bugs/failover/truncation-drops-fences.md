# A pending write reached a deleted family after a truncation

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** A put was pending while its family was deleted and its table truncated. It was saved, and the family had that cell when it was added again.

**Cause:** The truncated table's successor had no `column_fences`.

**Fix:** The successor keeps them. [Dropping the table](../client/pending-write-reaches-recreated-table.md) has its own fix.

**Test:** `SchemaChangeTest.bufferedRowDoesNotReachADeletedFamilyAfterATruncation`.
