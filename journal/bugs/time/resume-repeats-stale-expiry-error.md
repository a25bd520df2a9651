# A resumed purge reported late expiry after it had caught up

**Found by** a model-run test of the operator's tools.

**How it showed.** A purge failed for both a snapshot and [late expiry](outage-returns-expired-cells.md). With both causes gone, the first `--resume` failed again.

**Cause.** The snapshot left the purge unfinished, so the resume continued it and returned its stored flag.

**Fix.** Once expiry has caught up, a resume of such a purge starts a new one.

**Test.** `LateExpiryScenarioTest.unfinishedPurgeSucceedsAtTheFirstResumeAfterExpiryHasCaughtUp`.
