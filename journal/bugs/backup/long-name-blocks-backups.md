# A long snapshot name made its backup and its deletion fail

**Found by:** A model-run test of upgrades.

**Symptom:** With 28 CJK characters, `create` failed after copying, `delete` left a claim each time, and that blocked other backups.

**Cause:** The percent-encoded name exceeded the 255 bytes of a file name.

**Fix:** Such a manifest is named by a hash, and holds the name.

**Cost:** Earlier releases know the backup only by that hash.

**Tests:** `BackupDeletionTest.longestSnapshotNameIsCreatedListedAndDeleted`.
