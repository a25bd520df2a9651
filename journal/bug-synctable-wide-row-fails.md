# SyncTable fails on a row with over 32,768 newer cells

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** For a row with 40,000 newer cells in the target, the job fails with "exceeds the limit of 65536 columns". HBase succeeds.

**Cause:** `SyncTableWrites` sends a row's delete and repeated cells as one mutation. Without the repetition, [the job deleted those cells](bug-synctable-deletes-cell.md).

**State:** Open; no fix was implemented. Splitting the mutation by column would give up the row's atomicity, as `HashTable --scanbatch` does.

**Test:** `TableCallTest.syncTableReplacesTheNewerCellsOfAWideRow`, which is expected to fail.
