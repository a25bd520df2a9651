# An incomplete purge of a standby named no cause

- **Found by** a model-run test of upgrades.
- **Symptom:** the error referred to a command that the standby refuses. After the cause was gone, `--resume` failed for up to 30 s more.
- **Cause:** the standby reduced its `PurgeStatus` to one boolean, and repeated the purge on a timer.
- **Fix:** its report carries the whole status, with the removed servers whose disks must be erased. The primary asks for a new attempt, and accepts an incomplete result only from that.
- **Cost:** an incomplete purge sweeps the standby's files once more.
- **Test:** `StandbyPurgeScenarioTest.purgeNamesTheServersOfTheStandbyThatItCannotSweep` and `StandbyScenarioTest.purgeIsIncompleteWhileASnapshotOfTheStandbyHasTheData`.
