# A callback's interrupt status makes a later callback's `flush` throw

- **Found by** a model-run test of the core, from reading the code.
- **Symptom:** after a callback has set its thread's interrupt status, `flush` in a later callback throws `INTERRUPTED`. An interrupted flush consumes no failure, so none is lost.
- **Cause:** `CallbackDispatcher.deliverAll` runs all queued completions in one task, and does not clear the status between them.
- **Fix:** a worker clears the status after each completion. An application's thread, which runs `deliverAll` once the resources are closed, keeps its own.
- **Test:** `BlockingCallbackTest.interruptStatusOfACallbackFailsNoFlushInALaterOne`.
