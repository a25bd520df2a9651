# A retry loop on `failure.getMutation()` counted increments twice

- **Found by** a model-run attempt to break the client's fixes.
- **Symptom:** two flushes listed an increment, and both threads wrote its copy until it was saved. If the first repetition failed, the counter became 2.
- **Cause:** failed repetitions counted against the number of listings, so the later writes of the copy were independent.
- **Fix:** the next write replaces a failed repetition, and the count starts again. No write joins a repetition that has already failed as `NOT_APPLIED`.
- **Cost:** if two exceptions listed a failure, a write of its copy after a failed repetition is always a retry, even if the program meant a new write.
- **Test:** `RepeatedFailureTest.retriesOfOneCopyApplyOnce`, `retriesOfTheFirstAndSecondCopyApplyOnce`.
