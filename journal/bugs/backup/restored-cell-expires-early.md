# A restore shortened the lifetime of a cell with a future timestamp

**Found by** a model-run test of the backup area, which restored a cell whose timestamp was 40 s ahead of its snapshot.

**Symptom.** With 50 s of lifetime left, the cell was gone 14 s after the restore.

**Cause.** The cutoff skipped from the snapshot's time to the restore's time, past the cell.

**Fix.** A restore reads the highest timestamp from the runs' summaries, and stores its lead in the pause. The cutoff skips only after passing it.

**Cost.** Cells that are written without a timestamp within that lead after the restore expire late, by at most the lead.

**Test.** `RestoredExpiryScenarioTest.cellWithAFutureTimestampKeepsItsRemainingLifetime`.
