# A purge ignored --timeout while servers were stalled

**Found by** a model-run test of the operator's tools, which cut one of three servers off from the other two, but not from the coordinators.

**How it showed.** `table purge --timeout=15s` still ran after 90 s, while `status` showed all servers as stalled.

**Cause.** The client extends its deadline while an owner reports a running purge, and a purge that waits for its flush counts as running.
The wait for earlier compactions had the same mistake, and also trusted the last heartbeat of a silent server.

**Fix.** Neither wait counts as progress on a server that is silent or reports a stall. That report covers its log, its disk and failing flushes.
Backups and restores, the other commands that extend their deadline, count copied bytes.

**Test.** `PurgeScenarioTest.purgeTimesOutWhileAllServersAreStalled`. The wait for compactions has no test of its own.

**A second case.** A model-run test of this fix exhausted the inodes of one of three servers. A flush that a holder refuses is no stall, so the purge still outlasted `--timeout`.
Now a purge is no progress while every flush has failed for an RPC timeout, whatever the cause. The test is `purgeTimesOutWhileAHolderRefusesAllFlushes`.
