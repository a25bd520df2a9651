# Background work delays the catch-up after a restart

- **Found by** a model-run restart of 30 servers under full load.
- **Symptom:** with all its ranges open, a server saved a fifth of the arriving rows for up to 12 s, and writes timed out.
- **Cause:** the compaction policy read the footers of all runs and started merges, and flushes kept pace with the log. Clients' probes also timed out, so that they connected twice, and their first batches took the slow path.
- **Fix:** that work waits for the backlog; see [the design](../../design/failover/catch-up.md).
- **Cost:** merges, and the flushes that release a segment with a lost replica, can start up to 30 s later.
- **Test:** `CatchUpMonitorTest`, `CompactionTest.catchUpDefersMergesButNoRepair`, `OutageTest.restartedServerMayTakeLongToAnswerItsProbe` and `IntakeQueueTest.batchesOfANewClientRunAtOnceUntilTheyProveExpensive`.
