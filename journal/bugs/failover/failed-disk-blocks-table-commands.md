# A failed disk on a server without ranges blocked all table commands

**Found by** a model-run test of the log.

**How it showed.** After a drained server had lost its disk, `createTable` timed out.

**Cause.** A server stores the metadata version before it confirms a change, and only stalled servers with ranges were evicted.

**Fix.** That of [the server with only heartbeats](heartbeat-only-server.md).

**Test.** `PartialFailureScenarioTest.drainedServerWithAFailedDiskIsEvictedForATableChange`.
