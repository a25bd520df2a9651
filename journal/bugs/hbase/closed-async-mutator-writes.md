# A closed AsyncBufferedMutator accepted writes

**Found by:** A model-run test of the clients and connectors.

**Symptom:** `mutate` saved its rows after `close`. HBase fails their futures.

**Cause:** The mutator has no buffer of its own, so its `close` did nothing.

**Fix:** After `close`, each future fails with an `IOException`, and nothing is sent.

**Test:** `TableCallTest.closedAsyncMutatorRefusesAWrite`.
