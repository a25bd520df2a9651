# `CopyTable` failed for a table whose cells were expiring

**Found by:** A model-run test of the HBase area, which compared the adapter with HBase 2.6.4.

**Symptom:** The job failed with `timestamp ... has already expired`. A put with one expired cell also failed for its live cells.

**Cause:** Servers refuse an expired timestamp, whereas HBase accepts the cell and never returns it.

**Fix:** After that refusal, `ExpiringWrite` sends the rest of the mutation, or reports success if nothing remains. Only the server's cutoff discards
a cell. The local clock decides only whether the row's later writes wait for a possible retry. If it is behind by more than the operation timeout, or
an earlier attempt is unanswered, a partly expired put still fails.

**Cost:** A row's later writes wait for the outcome of a put that is partly expired, or nearly so. `BufferedMutator.mutate` blocks meanwhile.

**Test:** `TableCallTest.putOmitsItsExpiredCells` and `partlyExpiredPutKeepsTheCallOrder`.
