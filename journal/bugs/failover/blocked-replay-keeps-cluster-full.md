# A replay that waited for disk space kept the cluster full

**Found by** a model-run test of the recovery, before any release had the bug.

**Symptom.** A full cluster restarted, and each server had a replay without space for its flush. A shorter time to live then expired 99% of a table's rows, but freed nothing, and all writes kept failing.

**Cause.** Each poll of a running replay renewed the limit of the [catch-up](../../design/failover/catch-up.md), and a flush is retried without end. So the catch-up never ended. It defers the reads of footers, without which the compaction policy sees neither partly expired nor overwritten rows.

**Fix.** Only the start or the end of a replay renews the limit. That covers every reason for which a replay can wait.

**Cost.** A full cluster can start such a rewrite up to 30 s later than release 0.3.0. Background work resumes beside a single replay that takes over 30 s.

**Test.** `BlockedReplayScenarioTest`, and `CatchUpMonitorTest.blockedReplayDoesNotDeferBackgroundWorkForever`.
