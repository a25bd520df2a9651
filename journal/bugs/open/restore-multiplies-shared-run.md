# A restore copies a shared run once for each group of adjacent ranges

- **Found by** a model-run test of disks.
- **Symptom:** a backup of 78 MB restores as 1,240 MB, and fails for lack of space.
- **Cause:** `RestoreJob` compares a range's runs only with those of the preceding group.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: download each file once.
- **Test:** `BackupScenarioTest.restoreCopiesASharedRunOnce`, an expected failure.
