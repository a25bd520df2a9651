# `backup delete` removed files of a backup that release 0.2.0 was creating

**Found by:** A model-run test of the documented limits.

**Symptom:** Both commands succeeded, and the only remaining backup lacked two files.

**Cause:** Release 0.2.0 stores no claim, and does not check its files after its manifest.

**Fix:** At a location with a backup of 0.2.0, a delete refuses to start while runs belong to no backup, unless `--other-deletes-are-stopped` is passed. A `create` that has uploaded nothing leaves no trace, so that loss cannot be prevented; `list` reports it as `damaged`.

**Cost:** An abandoned `create` at such a location makes the next delete need the flag.

**Tests:** `BackupDeletionTest.uploadWithoutAClaimStopsTheDeletionOfABackupWithoutAClaim`.
