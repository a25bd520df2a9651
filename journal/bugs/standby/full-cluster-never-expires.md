# A standby's full cluster never deleted its expired runs

**Found by** a model-run test of the fix for [a cell that vanished and returned](cell-vanishes-and-returns.md), which caused it.

**How it showed.** A standby's cluster became full. Three minutes after all rows had expired on the primary, it still had every run, the replication stood still, and its other tables refused writes. Release 0.3.0 recovered after 104 s.

**Cause.** A standby expires cells only by the cutoff of the primary's pages, and a full cluster refuses pages. So the space that the pages needed was never freed.

**Fix.** In a full cluster, a range adopts the cutoff at the primary's mirrored expiry time once that expires the rows of a further run. The primary may have renewed those cells, so the range then refuses reads until its pages have passed that cutoff.

**Cost.** Such a range serves no reads until it has caught up, also if the freed space does not end the full state. At first the refusal [was not stored](full-standby-hides-renewed-row.md).

**Test.** `StandbyExpiryScenarioTest.fullStandbyDeletesExpiredRunsAndRefusesReadsUntilItHasCaughtUp`.
