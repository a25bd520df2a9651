# A repeated `backup delete` let the first one remove files of a backup of 0.3.0

**Found by:** A model-run test of the fix for [late requests](late-delete-breaks-new-backup.md), which caused it.

**Symptom:** A slow delete was repeated without a flag, and release 0.3.0 then created a backup. All three commands succeeded, and the backup could not be restored.

**Cause:** The repetition replaced the running deletion's claim with a tombstone, which 0.3.0 ignores.

**Fix:** The tombstone has the claim's UUID and hides it from this release. The claim's file stays, [also with the flag](flag-exposes-older-create.md).

**Cost:** One more listing while a deletion's claim exists.

**Test:** `BackupDeletionTest.releasedClaimKeepsItsFile`.
