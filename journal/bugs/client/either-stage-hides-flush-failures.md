# A timer that wins `applyToEither` hides the failures of a flush

- **Found by** a model-run test of the clients and connectors, from reading the code.
- **Symptom:** `flushAsync().applyToEither(timer, ...).join()` returns when the timer completes first. If a write of that flush then fails, `close` returns normally. The flush's own future still fails.
- **Cause:** `FlushStage.join` marks the failures as retrieved for every derived stage. The other input completes this stage without `complete`, so the report is not abandoned, as it is after [a timeout](flush-timeout-hides-failures.md).
- **Fix:** no wait counts as a retrieval any more; see [the design](../../design/client/flush-failures.md#one-owner-for-each-failure).
- **Test:** `FlushReportTest.joinOfAStageThatATimerCompletedRetrievesNoFailure`.
