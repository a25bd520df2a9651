# Two threads were told to repeat the same failed increment

- **Found by** a model-run test of clients and connectors, which shared a `BufferedMutator` among four threads during an outage.
- **Symptom:** repeating the retriable rows gave a counter of 500 or 600 instead of 400. `FlushException` had the same flaw.
- **Cause:** a failure is thrown to the first thread that flushes and to its writer, and nothing marked the second report.
- **Fix:** the writer's flush still throws. In the adapter, the second report's cause is a `DoNotRetryIOException`. For the Java client, see
  [the regression that its first fix caused](../client/own-failures-not-listed.md).
- **Cost:** if the first thread only logs a row, its writer gets an error that it is told not to retry.
- **Test:** `MutatorFailuresTest`, `RepeatedFailureTest`.
