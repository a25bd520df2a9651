# Backups and restores never finished without one live server

**Found by** a model-run test of the operator's tools.

**How it showed.** While the command could not reach one server's client port, both retried until their timeout.

**Cause.** Each pass gave the remaining work to the same server.

**Fix.** Later passes omit the servers that have failed a task, until none is left.

**Cost.** After one failure, a server takes no part in the job's later passes.

**Test.** `BackupScenarioTest.jobsAvoidALiveServerThatTheyCannotReach`.
