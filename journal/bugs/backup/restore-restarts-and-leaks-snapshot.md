# After a backup was repaired, a restore started again

**Found by** a model-run test of backups.

**How it showed.** It copied everything again, and left the first attempt's snapshot.

**Cause.** That snapshot's name was a hash of the whole manifest, whose range records change.

**Fix.** The hash omits the ranges.

**Cost.** A restore that an earlier release began is not resumed.

**Test.** `BackupScenarioTest.restoreResumesAfterItsBackupIsRepeated`.
