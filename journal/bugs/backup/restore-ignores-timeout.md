# A restore never timed out while a server's read hung

**Found by** a model-run test of backups.

**How it showed.** With a FIFO in place of a backup file, `backup restore --timeout 5s` ran until it was killed.

**Cause.** The timeout was tested only after a pass had failed, and an answered poll never failed.

**Fix.** A download fails once it has copied nothing for the timeout, which also bounds each call.

**Cost.** The timeout must exceed the transfer of one part.

**Test.** `BackupCommandTest.restoreTimesOutWhileAServerCannotReadAFile`.
