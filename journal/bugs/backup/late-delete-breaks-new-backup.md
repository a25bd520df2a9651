# A late request of a failed `backup delete` removed files of a later backup

**Found by:** A model-run test of the operator's tools.

**Symptom:** A proxy delivered `DeleteObjects` 6 s after it had answered 504. The backup that was made meanwhile was listed as complete, and could not be restored.

**Cause:** Releasing the claim of an exited deletion let a backup reuse names that a request in flight still removes. The manifest of a reused backup name had the same fault, and so did a wrong `--other-deletes-are-stopped`.

**Fix:** A released claim becomes a tombstone. A backup with a run in a tombstone uses another directory, and one whose name is in a tombstone stores a copy of its manifest. Repeating a delete now releases its own earlier claims without the flag, whose repetition could delete a new backup of that name. See [the design](../../design/backup/backup-deletion.md).

**Cost:** Such a backup copies all its runs once more, and each interrupted deletion leaves one file.

**Tests:** In `BackupDeletionTest`, `noLateRequestDamagesAnotherBackupOrIsHiddenByTheListing` and the two tests `releasedDeletionCannotRemove...`.
