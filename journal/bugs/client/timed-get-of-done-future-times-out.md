# A timed `get` in a pool timed out although its future was done

- **Found by** a model-run attempt to break the fix of [nested flushes](nested-flush-takes-failure.md), which caused it.
- **Symptom:** if a later callback of a saved write blocked, `get` threw `TimeoutException`.
- **Cause:** `FutureWaits` looked only at its own dependent, which runs after those added later.
- **Fix:** it also tests the future.
- **Test:** `FutureWaitsTest.timedWaitReturnsTheValueOfAFutureWhoseDependentsAreDelayed`.
