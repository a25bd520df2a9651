# Old rows wait for the credit of younger ones

- **Found by** a model-run trace of clients' requests after a restart under load.
- **Symptom:** beside a long backlog, a row that had moved from another server or was refused as overloaded waited behind all older clients once more. It could time out while younger rows were saved.
- **Cause:** the server queues a credit request by the age of its oldest row. The client renewed that request for a refused range, but not for a range that became ready with older rows.
- **Fix:** the client renews it when a ready row is over 400 ms older than those that it has named.
- **Cost:** one more credit request for each such event.
- **Test:** `OutageTest.overloadedRowReplacesTheWaitingCreditRequestOfYoungerRows` and `movedRowReplacesTheWaitingCreditRequestOfYoungerRows`.
