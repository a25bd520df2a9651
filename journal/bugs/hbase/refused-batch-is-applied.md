# A batch that threw had applied its increments without results

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** `batch` threw `UnsupportedOperationException` with all results null, and a caller that repeated the increment counted twice.

**Cause:** Some refusals depend on the row that was read. `batchCallback` caught only `IOException`, and so abandoned the other actions. A callback
that threw had the same effect.

**Fix:** The exception becomes that action's result, and is thrown once every action has one. Similarly, an asynchronous increment no longer reads its
argument after it is saved, which failed it if the caller had added a column.

**Test:** `TableCallTest.batchReportsEveryResultBeforeItThrowsARefusal`, `batchReportsEveryResultIfItsCallbackThrows` and
`asyncIncrementIgnoresLaterChangesOfItsArgument`.
