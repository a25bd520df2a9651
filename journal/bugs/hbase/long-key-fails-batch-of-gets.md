# One get with a long key failed the other gets of its batch

**Found by:** A model-run test of the clients and connectors.

**Symptom:** A list of gets with one key of over 4 KiB failed whole. HBase answers all of them.

**Cause:** Gets with one selection share a `getAll`, which the client refuses if any key exceeds the limit.

**Fix:** No such row can exist, so `ActionBatch` returns an empty result without a read.

**Test:** `TableCallTest.getOfAnOversizedKeyIsEmptyAndFailsNoOtherGet`.
