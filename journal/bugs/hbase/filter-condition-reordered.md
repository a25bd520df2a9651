# `checkAndMutate` with a filter overtook and was overtaken by the client's other writes

**Found by:** A model-run test of the HBase area, which compared the adapter with HBase 2.6.4.

**Symptom:** An asynchronous `checkAndMutate` with a filter replaced a later put in 200 of 200 rows. In a list, the second condition did not see the
first write.

**Cause:** The adapter read the row first, and passed the write to the client only in the read's callback.

**Fix:** `RowSequencer` keeps each row's writes in call order. A filter's read waits for the row's earlier outcomes, and later writes wait for its
own. Closing a connection waits for the delayed writes.

**Cost:** Filter conditions on one row run one at a time, and each write updates a map under a lock.

**Test:** `TableCallTest.filterConditionsKeepTheCallOrder`.
