# Writes of a modified copy succeeded without effect

- **Found by** a model-run test of the client and its transport.
- **Symptom:** three writes of a modified `getMutation()` added 7 instead of 21, and `on`, `off`, `on` left `off`.
- **Cause:** a modified copy kept its marker, and each of its encodings was saved once.
- **Fix:** the marker has a fingerprint of the copy's content. A write that finds another fingerprint removes the marker.
- **Cost:** each failure, and each write of its copy, hashes the mutation.
- **Test:** `RepeatedFailureTest.eachModificationMakesACopyANewWrite` and its neighbors, `RepetitionModelTest`.
