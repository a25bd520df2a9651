# Two damaged manifests blocked all deletes

**Found by:** A model-run test of upgrades.

**Symptom:** Each delete named the other damaged backup.

**Cause:** A deletion read all other manifests before it removed its own.

**Fix:** A damaged backup is deleted without its parts while another is damaged. The last such deletion frees them.

**Cost:** None.

**Tests:** `BackupDeletionTest.backupsWithDamagedManifestsCanBeDeletedInTurn`.
