# A test's continuous collections kept a failure reachable

- **Found by** CI on a loaded machine.
- **Symptom:** `RowWriterTest.thrownFailureIsReleased` still had its failure after 100 collections, which took 5 to 9 s.
- **Cause:** this is inferred, because no dump caught the holder. A callback worker that is preempted in a delivery keeps the future on its stack, and another worker takes over. It can then run only in the microseconds between two collections.
  In about 6,800 repetitions beside other threads' collections, the failure was late twice. Once it had no path from the client or the writer, and once it was gone as soon as a heap dump interrupted the collections.
  In a model on loaded cores, a thread that held an object for 2 ms needed up to 11 continuous collections to release it, and at most 2 with pauses between them.
- **Fix:** the test pauses between its collections. It still makes at most 100, so a retained failure fails it.
