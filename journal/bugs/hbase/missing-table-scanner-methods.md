# The scanner of a missing table had no lease and no metrics

**Found by:** A model-run attempt to break the clients' fixes, on real processes.

**Symptom:** `renewLease` threw `UnsupportedOperationException`, and `getScanMetrics` was null although the scan enabled them.

**Cause:** `FailedScanner`, which defers the failure to the first read, implemented neither.

**Fix:** As in HBase, `renewLease` returns false, and enabled metrics are empty.

**Test:** `TableCallTest.scannerOfAMissingTableFailsOnlyItsReads`.
