# 256 callbacks that waited for a write deadlocked the client

**Found by:** A model-run test of the client area, whose callbacks joined a second write.

**Symptom:** No future completed again, and `close` never returned.

**Cause:** The awaited outcomes were queued behind further blocking callbacks, which took all 256 threads.

**Fix:** On a callback thread, `join` and `get` of a write, read or resolve deliver its outcome themselves, also through stages derived on such a thread. An exception
instead would have made a saved increment look failed. A flush must follow earlier outcomes, so the last thread's wait for `flushAsync` throws as `flush` does. The client
cannot see indirect waits (`allOf`, the inner future of `thenCompose`, a latch). So while all threads are blocked, a second set of up to 256 delivers the futures that callbacks
created. An indirect wait for a flush or for another thread's call still deadlocks at the limit.

**Test:** `BlockingCallbackTest.moreCallbacksThanThreadsMayWaitForWritesAndReads` and `lastCallbackThreadCannotWaitForAnAsynchronousFlush`.
`moreCallbacksThanThreadsMayWaitForCombinedFutures` tests indirect waits. `moreCallbacksThanThreadsMayWaitForCombinedFlushes` is expected to fail.
