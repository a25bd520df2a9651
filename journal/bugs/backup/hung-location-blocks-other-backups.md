# A hung backup directory blocks backups to other locations

**Found by** a model-run test of the operator's tools, which stopped the daemon of a mount during a backup.

**How it shows.** A backup to a working directory copies nothing, and times out with "4 transfers of backups and restores are running". Writes continue.

**Cause.** A thread that is blocked in the file system cannot be cancelled. It keeps its part in the heap, and so its share of the server's transfer limit.

The same happened with a bucket whose front end stopped reading: a socket has no timeout for writes, so those uploads never ended, even after the bucket had recovered.

## Options

| Option | Result |
|---|---|
| Release the share after a timeout | The blocked thread still references its 4 MiB, so the heap is unbounded, as in [the related bug](../failover/hung-uploads-exhaust-response-memory.md). |
| A share of the memory for each location | A server of 256 MiB has memory for one download only. |
| Interrupt the thread | By the JDK's source, `Thread.interrupt` closes the thread's `FileChannel` and waits for its system call, so the event loop would hang instead. Not tried. |
| The SDK's `apiCallAttemptTimeout` | It limits the total time instead of the time without progress, and does nothing for directories. |
| **Make the content revocable** | Chosen. |

**Fix.** Every call of a location, on servers and in the command, goes through `LocationAccess`, which has one timeout without progress. The thread reaches the content only through
`LocationCall`, 64 KiB at a time, so a cancellation frees the part whether or not the thread returns. A blocked thread counts only against its location, which then gets one transfer at a time.
An S3 request is aborted. That needs the SDK's Apache client, because `SSLSocket.close`, which the JDK's client calls, waits for a blocked write.

**Cost.** About 2 MB of jars. `verify` opens a connection for each part, as servers already did.

**Tests.** `BackupScenarioTest.hungLocationBlocksNoBackupToAnother`, `BackupServiceTest.blockedUploadFreesItsPartAtTheTimeout` and `LocationAccessTest`.
