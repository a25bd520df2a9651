# The copy of an unknown increment counted twice

- **Found by** a model-run test of the client and its transport.
- **Symptom:** after a lost reply, writing `failure.getMutation()` made a counter 14 instead of 7, also after `resolve` had returned `SAVED`.
- **Cause:** only writes of a copy were recorded, so the first one was always sent. An exception in the code also sent the copy of an unknown repetition.
- **Fix:** the failed write is its own first `Repetition`, and the exception is gone. See [the design](../../design/client/repeated-failures.md).
- **Cost:** a loop that repeats unknown increments without `resolve` now fails until it calls that, as the manual says.
- **Test:** `RepeatedFailureTest.copyOfAnUnknownWriteIsSentOnlyIfResolvedAsNotApplied`, `RepetitionModelTest`.
