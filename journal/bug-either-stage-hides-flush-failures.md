# A timer that wins `applyToEither` hides the failures of a flush

- **Found by** a model-run test of the clients and connectors, from reading the code.
- **Symptom:** `flushAsync().applyToEither(timer, ...).join()` returns when the timer completes first. If a write of that flush then fails, `close` returns normally. The flush's own future still fails.
- **Cause:** `FlushStage.join` marks the failures as retrieved for every derived stage. The other input completes this stage without `complete`, so the report is not abandoned, as it is after [a timeout](bug-flush-timeout-hides-failures.md).
- **Open:** no fix was tried. A stage that completes before its flush could abandon the report. `orTimeout`, `completeOnTimeout` and a timed `get` already do.
- **Test:** `FlushReportTest.joinOfAStageThatATimerCompletedRetrievesNoFailure`, marked `@ExpectedToFail`.
