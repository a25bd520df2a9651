# A repeated increment counted again after a later reset

- **Found by** a model-run test of clients and connectors.
- **Symptom:** two flushes listed an increment and the `RowMutations` that reset it for the next billing period. Both repeated them, and the new period started at 500 instead of 0.
- **Cause:** any put or delete of its columns made the copy [count again](bug-joined-repetition-reorders-writes.md), also one that the application had issued after the increment.
- **Fix:** a failure's copy keeps the position of its first call. Only the copy of an earlier call cancels the deduplication.
- **Cost:** 8 bytes per pending write. A program that rebuilds a failed reset, but writes the increment's copy, gets `isDuplicate()` the second time.
- **Test:** `RepeatedFailureTest.incrementStaysADuplicateAfterALaterReset`, `resetThatFailsAgainStillPrecedesTheIncrement`. The older tests of resets now repeat the reset's copy; a new reset is a later one.
