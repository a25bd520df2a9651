# SyncTable fails on a row with over 32,768 newer cells

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** For a row with 40,000 newer cells in the target, the job fails with "exceeds the limit of 65536 columns". HBase succeeds.

**Cause:** `SyncTableWrites` sends a row's delete and repeated cells as one mutation. Without the repetition, [the job deleted those cells](synctable-deletes-cell.md).

**Fix:** A delete of over 32,768 cells is split by column. Each cell's delete and repetition stay in one mutation.

**Cost:** Such a delete is not atomic. The job sends a row's put and delete separately on HBase too.

**Test:** `TableCallTest.syncTableReplacesTheNewerCellsOfAWideRow`.
