# The write of a timed-out HBase call was still sent

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** A put that had failed 12 s earlier replaced a newer saved value.

**Cause:** The call's deadline only ended the wait. The client started a full delivery timeout after the wait for the schema, and did not know a
table's shorter timeout.

**Fix:** `RowshardClient.writeWithDeadline` gives the client the call's deadline, at which it fails the write and stops sending it. Servers get that
deadline too, with one open exception: deadlines must not decrease within a range, so an earlier write that is pending or `UNKNOWN` can raise it. An
attempt that the network delays can then apply until 2 s after the connection's own timeout, counted from when the write was buffered. See also
bug-concurrent-batches-time-out.md.

**Cost:** The ledger keeps such writes in a sorted set.

**Test:** `TableCallTest.clientGivesUpAWriteAtTheDeadlineOfItsCall`, `RetryTest.writeIsNotSentAfterTheCallersDeadline` and `WriteDeadlineTest`, in
which `predecessorDoesNotExtendTheCallersDeadline` is expected to fail.
