# With a failure listener, `flushAsync` callbacks that flushed deadlocked the client

- **Found by** a model-run attempt to break the client's fixes.
- **Symptom:** after an outage, 256 callbacks stayed blocked in `flush()`, none got `RESOURCE_EXHAUSTED`, and no later flush returned.
- **Cause:** the callbacks occupied all workers of the listener's queue, and waited for listener calls in it. The thread limit's check counts only the main queue's workers.
- **Fix:** the callbacks [run on the main dispatcher](flush-callback-blocks-other-flushes.md).
- **Test:** `BlockingCallbackTest.callbacksOfFlushesThatAwaitedTheListenerCountTowardTheThreadLimit`.
