# A thread's flush did not list its own failed writes

- **Found by** a model-run attempt to break the client and grant fixes.
- **Symptom:** another thread logged `getFailures()`. The writer then got an empty list, repeated nothing, and 0 of 20 rows were stored.
- **Cause:** the fix for [double repetitions](../hbase/shared-mutator-reports-twice.md) listed a failure only to its first reader, and so took reading for repeating.
- **Fix:** every exception lists its failures again, and the repetitions are deduplicated instead. For each report after the first, one write of the failure's
  unchanged `getMutation()` copy joins the first repetition. If that fails, both threads' flushes report it, and the same rule applies to the new failure.
- **Cost:** a program that deliberately writes one copy twice gets one effect, if two exceptions listed that failure. A joined write has the first repetition's
  position in the write order.
- **Open:** repetitions with the original, with a rebuilt mutation or on two clients each apply, because they are indistinguishable from new writes. The HBase adapter
  reports the caller's own row objects, so it cannot join repetitions. It lists the row to its writer, with a `DoNotRetryIOException`.
- **Test:** `RepeatedFailureTest`, `RowshardClientTest.flushAndCloseThrowOwnFailuresThatAnotherThreadHasTaken`.
