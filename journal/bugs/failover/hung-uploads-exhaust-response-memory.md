# Uploads to a hung directory exhausted the response memory

**Found by** a model-run test of the operator's tools, which stopped one server's mount of the backup directory, repeated backups, and paused that server between them.

**How it showed.** `rowshard_server_response_bytes` grew by 8 MiB with each eviction. At 24 MiB, scans of large rows of another table timed out with "reads are behind".

**Cause.** Each log had its own `TransferLimiter`, while the memory pool and the blocked uploads last as long as the process. Each registration thus admitted another full set of uploads.

**Fix.** The process has one limiter.

**Cost.** A new registration no longer admits transfers on such a server, so jobs use the other servers.

**Test.** `BackupScenarioTest.hungUploadsCountAgainstTheLimitAfterAnEviction`.
