# A Flink job succeeded without its last rows

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** After an outage of 40 s, an `INSERT` succeeded with 2,000 of 2,500 rows. One key of 5 KB had the same effect on one row.

**Cause:** Flink's listener only records a failure for the next row or checkpoint. Its `close` checks neither that record nor an `IOException`.
HBase's client hides most of this by retrying for minutes.

**Fix:** If a listener of Flink's sink package was given a failure, closing the connection throws `UncheckedIOException`, which fails the task. Other
listeners keep HBase's contract, because they may have handled the failure. A longer timeout would only have moved the loss.

**Test:** `TableCallTest.closeThrowsTheFailureThatFlinksSinkIgnores`.
