# A vertex with a long value cannot be removed while its index uses LOCK

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** A value of 6,000 bytes predates a unique index with `ConsistencyModifier.LOCK`. Removing its vertex fails with "a row key of 6012 bytes exceeds the limit".

**Cause:** The lock's row key contains the index key. Under that lock, JanusGraph also requires the index entry to exist, and its row key is too long as well.

**Open:** Hashing the lock's row key would not help: with a value of 12 bytes, whose lock fits, the same program fails with JanusGraph's own "Expected value mismatch".
A short value can be reindexed first, but a long one needs HBase's limit on row keys in the protocol and runs. A hashed lock would also let a commit that adds a long
value start its batches, which the lock's failure now prevents.

**Test:** `TableCallTest.graphStoresTheIndexEntryAndLockOfALongValue` is expected to fail.
