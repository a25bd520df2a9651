# `table purge --resume` confirmed an earlier purge, and erased nothing

**Found by** a model-run test of the operator area, which resumed a purge that had timed out before it started.

**Symptom.** The command printed "purged table" and exited with 0, while three files still held the deleted value. The table had been purged once before the
delete.

**Cause.** `PurgeService.pollPurge` required only that some purge had been started. Nothing recorded its success.

**Fix.** A table's record says whether its latest purge is unfinished. Otherwise `--resume` starts a new one. An error would not do, because `finishPurge` may be repeated.
An unfinished purge is still resumed as it was started, so it omits later deletes.

**Cost.** The stored field `TableRecord.purge_unfinished`. Repeating `--resume` after a success rewrites the table again. So does resuming a purge of an earlier release.

**Test.** `ResumedPurgeScenarioTest`.
