# The snapshot of a standby that was being copied lacked rows and idempotency keys

**Found by** a model-run test of the operator's tools.

**How it showed.** A backup of such a snapshot was complete and verified. Its restored table had 207 of 400 rows, and a replay doubled all counters.

**Cause.** A capture tested only that the range was open.

**Fix.** An owner refuses to capture a standby's range while it has a copy point. It checks at the freeze, because a copy can start at any time.

**Cost.** A snapshot that includes such a table waits for the copy, or times out and names it.

**Test.** `StandbyCursorScenarioTest.snapshotWaitsUntilTheCopyIsComplete`.
