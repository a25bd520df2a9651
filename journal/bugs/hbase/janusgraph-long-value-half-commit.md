# JanusGraph committed half of a transaction with a long value

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** A commit with a `SET` value of 1,100 bytes failed, but its edge existed from the source and not at the target.

**Cause:** JanusGraph stores such values in the qualifier, and indexed values in the row key. The client refused that row after the batch's others were sent.

**Fix:** In a graph table, `JanusGraphWrites.checkLimits` fails the batch before any action starts. Open: a commit of more than `storage.buffer-size`
mutations has several batches, and the earlier ones stay. The adapter cannot see a commit's bounds, so a fix needs HBase's limits on names in the protocol and runs.
Storing a hash in place of a long name's suffix was considered and not built: it loses the order of names with a common prefix, on which JanusGraph's slices rely.

**Test:** `TableCallTest.graphBatchWithAnOversizedNameWritesNothing`. `graphStoresALongQualifier` is expected to fail.
