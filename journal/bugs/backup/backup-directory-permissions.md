# A backup to a writable directory failed with separate users

**Found by** a model-run test of backups.

**How it showed.** With the systemd unit's user and umask, servers could not write the command's directories, and the command could not read their files.

**Cause.** Each process applied its own umask.

**Fix.** New files and directories are shared with the group and with others if these can write the location. Copying all of the location's permissions was rejected: mode 755 would have let every user read the rows.

**Cost.** In a location that all users can write, all can read the backup.

**Test.** `BackupScenarioTest.filesAreSharedWithThoseWhoCanWriteTheLocation`.
