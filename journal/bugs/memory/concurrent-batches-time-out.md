# Concurrent lists of puts timed out on a healthy cluster

**Found by:** A model-run test of the HBase adapter's fixes, on real processes.

**Symptom:** Eight threads of one connection each put 50,000 rows, and all calls failed after 30 s.

**Cause:** The first fix of bug-timed-out-call-keeps-sending.md ended a request before each write with an earlier deadline than its predecessor's.
Interleaved calls then sent a few rows per round trip.

**Fix:** That part is undone. Decreasing deadlines within a request would keep both properties, but are unsafe if the predecessor fails early as
`UNKNOWN`: its session could expire, and a delayed attempt then apply after its successor.

**Cost:** The call's deadline needs a field of its own, in the mutation's guard.

**Test:** `WriteDeadlineTest.writesWithDescendingDeadlinesShareARequest`.
