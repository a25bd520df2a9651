# A slow failure listener delayed all outcomes

**Found by:** A model-run test of the client area, whose listener blocked 5 ms for each of 3,000 failures.

**Symptom:** A write of another client with the same resources completed after 15 s, with a `deliveryTimeout` of 3 s.

**Cause:** One thread delivered listener calls and outcomes in one order, and was replaced only after 10 ms without progress.

**Fix:** Listener calls have their own queue and threads. Flushes, `close` and now `ClientResources.close` wait for them. Cost: up to 256 more threads, and a write's
future often fails before its listener call. Still open: short callbacks of futures add up in the same way; a fix would have to run them concurrently.

**Test:** `BlockingCallbackTest.blockedListenersDelayNoOutcome`. `shortCallbacksOfFuturesDelayNoLaterOutcome` is expected to fail.
