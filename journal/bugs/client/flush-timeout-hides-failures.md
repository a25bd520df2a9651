# `orTimeout` on an asynchronous flush hid its failures from `close`

- **Found by** a model-run test of clients and connectors.
- **Symptom:** after `flushAsync().orTimeout(60, SECONDS).thenRun(...)`, a batch of 100 increments failed within that timeout. No exception reached the application, and `close` returned normally.
- **Cause:** the JDK's `orTimeout` and `completeOnTimeout` cancel their timer through `whenComplete`, which `FlushStage` took for the application's exception handler.
- **Fix:** `FlushStage` sets both timeouts on a separate future.
- **Replaced:** the classes of this fix gave way to [one owner for each failure](../../design/client/flush-failures.md#one-owner-for-each-failure).
- **Test:** `FlushReportTest.timeoutThatDoesNotElapseRetrievesNoFailure`.
