# A timeout on a stage derived from flushAsync consumed its failures

- **Found by** a model-run test of the client area, which read `FlushFuture`.
- **Symptom:** after `flushAsync().thenRun(...).get(timeout)` or a wait for `allOf` timed out, `close` returned normally.
- **Cause:** only the future's own `get` restored its report, and a cancellation raced with the report.
- **Fix:** derived stages are `FlushStage`s, which abandon the report before a cancellation or timeout becomes visible. A wait for `allOf` cannot be observed,
  so `close` reports the thread's failures that no wait or exception handler retrieved.
- **Cost:** `close` throws again for a failure that the application saw only through `allOf`, `anyOf` or a stage of another future. After a timeout of those,
  only `close` reports it, and not `flush`.
- **Replaced:** the classes of this fix gave way to [one owner for each failure](../../design/client/flush-failures.md#one-owner-for-each-failure).
- **Test:** `FlushReportTest.abortedWaitLeavesTheFailuresToTheNextFlush` and `closeReportsTheFailuresThatNobodyDismissed`.
