# deleteColumnFamily deleted saved writes to a family that was added again

- **Found by** a model-run test of the hbase area, which added a family while another connection deleted it.
- **Symptom:** no call failed, but the new family's cells were gone 5 s later.
- **Cause:** nothing recorded that a deletion was running, and its second pass deleted every column of that name.
- **Fix:** adding a family first completes its marked deletion. Any other connection that still deletes checks the marker between reading a batch and deleting it.
  Against a batch that is delayed after that check, each delete names the cell's timestamp, and equal deletes share an idempotency key.
- **Cost:** such an addition takes 5 s and a scan. Servers read each deleted cell, and keep one idempotency key per row for the key retention.
- **Test:** `SchemaChangeTest.familyAddedDuringItsDeletionHasOnlyNewCells`, `delayedDeleteKeepsACellWithAnotherTimestamp` and `delayedDeleteKeepsACellWithTheOldTimestamp`.
- **Second fix:** a delayed delete still removed a cell that was written again with its old timestamp, if the two connections had read different cells of that row.
  Removing the marker now [fences](deleted-family-returns.md) the family, so servers refuse that delete. `delayedDeleteKeepsACellWithTheOldTimestampInADeletedRow` shows it.
