# A server with only its heartbeat connection blocked all table commands

**Found by** a model-run test of the failures that the journal records.

**How it showed.** `table create` timed out, while `status` was healthy.

**Cause.** Table changes wait for every live server, and no server with heartbeats was evicted.

**Fix.** A server that lacks a table's change, and gets no newer map for as long as a server without heartbeats is tolerated, is evicted. The usual exceptions for widespread faults apply.

**Cost.** Such a command takes 15 s, during which `status` is still healthy.

**Test.** `PartialFailureScenarioTest.serverThatSendsOnlyHeartbeatsIsEvictedForATableChange`.
