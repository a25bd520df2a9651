# A flush in a failureListener succeeded although its write failed

- **Found by** a model-run test of the client area, which wrote dead letters from a synchronized listener.
- **Symptom:** `flush` returned normally, and the dead letter did not exist.
- **Cause:** a failure was recorded only after its listener call, for which a flush in a listener does not wait.
- **Fix:** a failure joins its batch at once; only its offer to other threads waits for the listener. A listener has its own batches, so its flush on an
  application's thread no longer consumes that thread's failures.
- **Test:** `RowshardClientTest.flushInAListenerThrowsItsOwnFailureBeforeTheListenerHasSeenThat`,
  `FlushReportTest.flushInAListenerDoesNotConsumeTheFailuresOfTheCallingThread`.
