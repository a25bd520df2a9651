# Session marks keep a failed server's ranges closed

**Found by** a model-run test of the stress area, which killed a server while 400 clients wrote to 7,200 ranges.

**Symptom.** With `memory=512MiB`, 645 ranges were still closed after 71 s, also for reads.

**Cause.** `SessionMemory.admitsSession` lets marks fill the pool, with no reserve for a failover. Marks are never evicted, so the remaining recoveries wait in
`RESERVING_SESSIONS`, which has no timeout and reports nothing.

**Open.** No fix was attempted, for lack of time. New marks could be limited to a share of the pool. Dropping a mark early could apply an increment twice.

**Test,** expected to fail: `SessionMemoryScenarioTest.rangesOfAFailedServerOpenBesideTheMarksOfLiveClients`.
