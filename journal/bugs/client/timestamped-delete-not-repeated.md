# The copy of an unknown timestamped delete was not sent

- **Found by** a model-run test of the client and its transport, from the code.
- **Symptom:** the manual calls such a delete safe to repeat, but its copy got the same `UNKNOWN` failure until `resolve` was called.
- **Cause:** the client tested the encoding, which is a compound for this delete and for some timestamped puts.
- **Fix:** `Repetition` applies the manual's rule to the mutation.
- **Cost:** none.
- **Test:** `RepeatedFailureTest.copyOfAnUnknownWriteIsSentIfItIsSafeToRepeatOrHasAKey`.
