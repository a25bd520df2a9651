# `close(timeout)` ignored its timeout during another close

**Found by:** A model-run test of the client area, which closed one client from two threads.

**Symptom:** The second call blocked until the first one's timeout.

**Cause:** `ClientCore` kept only the first deadline.

**Fix:** The earliest deadline applies, also for `ClientResources.close`.

**Test:** `LivenessTest.earliestDeadlineOfConcurrentClosesApplies`.
