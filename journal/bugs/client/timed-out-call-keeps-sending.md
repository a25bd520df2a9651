# The write of a timed-out HBase call was still sent

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** A put that had failed 12 s earlier replaced a newer saved value.

**Cause:** The call's deadline only ended the wait. The client started a full delivery timeout after the wait for the schema, and did not know a
table's shorter timeout.

**Fix:** `RowshardClient.writeWithDeadline` gives the client the call's deadline, at which it fails the write and stops sending it. Servers get that
deadline in the mutation's guard, and refuse a delayed attempt after it. It is separate from the mutation's own deadline, which keeps the session and so
must not decrease within a range. See also bug-concurrent-batches-time-out.md.

**Cost:** The ledger keeps such writes in a sorted set, and the guard takes 16 bytes.

**Test:** `TableCallTest.clientGivesUpAWriteAtTheDeadlineOfItsCall`, `RetryTest.writeIsNotSentAfterTheCallersDeadline`, `WriteDeadlineTest` and
`WriteProcessorTest.callersDeadlineRefusesANewMutationButNoDuplicate`.
