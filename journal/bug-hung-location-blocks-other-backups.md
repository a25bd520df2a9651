# A hung backup directory blocks backups to other locations

**Found by** a model-run test of the operator's tools, which stopped the daemon of a mount during a backup.

**How it shows.** A backup to a working directory copies nothing, and times out with "4 transfers of backups and restores are running". Writes continue.

**Cause.** A thread that is blocked in the file system cannot be cancelled. It keeps its part in the heap, and so its share of the server's transfer limit.

**Open.** No fix was built. Releasing that share after a timeout would leave the heap unbounded, as in [the related bug](bug-hung-uploads-exhaust-response-memory.md), and up to eight
blocked uploads fill the thread pool anyway. A limit for each location would slow every backup, and a server of 256 MiB has memory for only one download.
Restore the mount, or restart the servers.

**Test.** `BackupScenarioTest.hungLocationBlocksNoBackupToAnother` is expected to fail.
