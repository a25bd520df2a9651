# SyncTable deleted the cells that it should repair

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** With 10 of the target's 100 cells newer than the source's, the job succeeded and left 90.

**Cause:** The job puts the source's cell and then deletes exactly the target's, which reveals the put in HBase. In Rowshard the put loses to the newer cell.

**Fix:** In a `SyncTable` job, `SyncTableWrites` repeats those cells atomically with the delete. Other programs keep the documented rule, because a repeated
put could undo another client's delete.

**Cost:** The mutator references the cells that it put in the current row. A row's delete and repeated cells must fit one mutation, which `--scanbatch` ensures.

**Test:** `TableCallTest.syncTableReplacesNewerCells`.
