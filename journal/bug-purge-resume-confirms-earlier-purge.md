# `table purge --resume` confirms an earlier purge, and erases nothing

**Found by** a model-run test of the operator area, which resumed a purge that had timed out before it started.

**Symptom.** The command printed "purged table" and exited with 0, while three files still held the deleted value. The table had been purged once before the
delete.

**Cause.** `PurgeService.pollPurge` requires only that some purge has been started. Nothing records that it was completed.

**Open.** No fix was attempted, for lack of time. The completion could be stored, so that `--resume` starts a new purge after it.

**Test,** expected to fail: `ResumedPurgeScenarioTest.resumeOfAPurgeThatNeverStartedFailsOrErases`.
