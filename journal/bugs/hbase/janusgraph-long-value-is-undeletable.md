# A vertex with a long value could not be removed once its property had an index

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** The commit that removed a vertex with a value of 5,000 bytes failed, and the vertex stayed.

**Cause:** A regression from failing an oversized batch whole. JanusGraph deletes the index row of a value that predates the index, and that row key exceeds the
limit.

**Fix:** In a graph table, a delete skips a row key or column that is too long to exist.

**Test:** `TableCallTest.graphDeleteSkipsOnlyTheNamesThatCannotExist`. It replaces the delete in `graphBatchWithAnOversizedNameWritesNothing`, which expected
the failure.
