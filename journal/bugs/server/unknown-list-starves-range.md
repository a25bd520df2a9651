# Unresolved increments displaced the rows of later requests

**Found by:** A model-run test of the client area, which left 32,700 `UNKNOWN` increments unresolved.

**Symptom:** Requests of 256 KiB had under 20 rows, and writes timed out on a healthy cluster.

**Cause:** Each batch lists its range's unknown sequences, and the list counted against the size limit of the request.

**Fix:** The limits on a request and on the bytes in flight exclude the lists. Cost: a request exceeds its credit by 8 bytes per unknown write, 8 MiB at most. Each batch
still carries the whole list.

**Test:** `LivenessTest.unknownWritesDoNotDisplaceTheRowsOfLaterRequests`.
