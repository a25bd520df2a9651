# Failures named the wrong rows after arrays were reused

- **Found by** a model-run test of the client area, which reused one key array during an outage.
- **Symptom:** five failures named the last account, and repeating them billed it five times.
- **Cause:** a `WriteException` held the caller's object, which refers to the caller's arrays.
- **Fix:** it always holds a copy: decoded from the buffer, or made in `write` for compound and refused mutations. Returning an unchanged original would not
  suffice, because its arrays can be reused after the failure. The copy `equals` the original, so lookups in hash maps keep working.
- **Cost:** a compound or refused mutation is copied once more. `==` no longer identifies the original. `BatchingTest` and `ClientApiTest` now compare with
  `equals`, which holds only for the original and its copies.
- **Test:** `FailedMutationTest`.
