# After `--other-deletes-are-stopped`, a late request could remove files of a backup of 0.3.0

**Found by:** A model's review of the fix for [repeated deletes](repeated-delete-breaks-older-create.md).

**Symptom:** A delete was interrupted, and another released its claim with the flag. Release 0.3.0 then reused the claimed runs, which a late request of the first delete could still remove.

**Cause:** The flag removed the claim's file, and 0.3.0 ignores the tombstone.

**Fix:** A released claim always keeps its file.

**Cost:** Release 0.3.0 cannot back up those runs, or under that name, at this location. Its own delete with the flag still removes the file, with the risk that it has always had.

**Test:** `BackupDeletionTest.releasedClaimKeepsItsFile`.
