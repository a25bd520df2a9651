# `failure.getMutation()` still applied twice

- **Found by** a model-run test of clients and connectors, in which two threads repeated the same failed increments.
- **Symptom:** every counter was 2, if one thread took the failure from its future, or flushed only after the other thread's second repetition.
- **Cause:** the client suppressed as many writes as it had counted recipients of the failure. It missed futures, listeners and flushes that were yet to come.
- **Fix:** nothing is counted. One client saves the unchanged copy of a failed increment or append once (`WriteDeduplicator`), and further writes report `isDuplicate()`.
- **Cost:** a program that deliberately writes one copy twice gets one effect. Each write takes one more lock.
- **Test:** `RepeatedFailureTest.copyOfAFutureAndOfAnotherThreadsFlushAppliesOnce`, `listingAfterAFailedAndASavedRepetitionAppliesOnce`.
