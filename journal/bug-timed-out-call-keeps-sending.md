# The write of a timed-out HBase call was still sent

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** A put that had failed 12 s earlier replaced a newer saved value.

**Cause:** The call's deadline only ended the wait. The client started a full delivery timeout after the wait for the schema, and did not know a
table's shorter timeout.

**Fix:** `RowshardClient.writeWithDeadline` gives the client the call's deadline, at which the ledger fails the write, and which servers enforce.
Deadlines must not decrease within a range, so a write with an earlier deadline than its predecessor's goes into a later request. One exception
remains: after an earlier write has failed as `UNKNOWN` before its own timeout, an attempt that is already in the network can apply until that write's
deadline.

**Cost:** A write with a shorter timeout waits for the reply to its range's earlier writes. The ledger keeps such writes in a sorted set.

**Test:** `TableCallTest.clientGivesUpAWriteAtTheDeadlineOfItsCall`, `RetryTest.writeIsNotSentAfterTheCallersDeadline` and `WriteDeadlineTest`.
