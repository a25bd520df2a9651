# A repeated increment counted again after a later reset

- **Found by** a model-run test of clients and connectors.
- **Symptom:** two flushes listed an increment and the `RowMutations` that reset it for the next billing period. Both repeated them, and the new period started at 500 instead of 0.
- **Cause:** the reset made the increment's copy [count again](../client/joined-repetition-reorders-writes.md), but was itself a duplicate, because it also increments.
- **Fix:** a failure's copy keeps the position of its first call. It stays a duplicate once later calls that are themselves deduplicated have overwritten all its columns.
- **Rejected:** letting only the copies of earlier calls cancel the deduplication. A model-run attempt to break it lost an increment by repeating the reset with its original object.
- **Replaced:** the client now [saves every copy once](../../design/client/repeated-failures.md), and no longer tracks overwrites.
- **Test:** `RepeatedResetScenarioTest`.
