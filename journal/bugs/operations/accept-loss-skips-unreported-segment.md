# After accept-loss, a recovery skipped a segment that no report covered

**Found by** a model-run test of the operator area, which lost three disks and flipped a bit on a fourth.

**Symptom.** The range opened without 100 rows that were saved 10 s before every reported window.

**Cause.** The report covered only segments without a verified replica, but the acceptance was one flag for the whole log.

**Fix.** The log's record lists the reported segments, and the report's fingerprint includes them. Damage in any other segment blocks the recovery again, for a new declaration and report.

**Cost.** The flag of earlier releases is ignored, so an acceptance whose recovery did not finish before an upgrade must be repeated.

**Test.** `LogRecoveryTest`: `acceptedLossDoesNotCoverAnotherSealedSegment` and `acceptedLossOfASealedSegmentDoesNotCoverTheEndOfTheLog`.
