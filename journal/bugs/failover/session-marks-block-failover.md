# Session marks keep a failed server's ranges closed

**Found by** a model-run test of the stress area, which killed a server while 400 clients wrote to 7,200 ranges.

**Symptom.** With `memory=512MiB`, 645 ranges were still closed after 71 s, also for reads.

**Cause.** `SessionMemory.admitsSession` lets marks fill the pool, with no reserve for a failover. Marks are never evicted, so the remaining recoveries wait in
`RESERVING_SESSIONS`, which has no timeout and reports nothing.

**Fix.** A waiting restore makes `MarkSpiller` move other ranges' marks to disk, as for [crashed clients](../open/vanished-clients-lock-out.md). A reserve for failovers
would have refused new clients earlier, and covered only a fixed number of failures.

**Cost.** While live clients' marks exceed the pool, ranges take turns in it. Each turn costs a flush and a read, and delays the range's writes. In the case above,
one increment in each range then took 4 to 12 s, against 0.1 s with a quarter of the clients (one run each, load average above 70). A far larger excess can make writes time out.

**Test:** `SessionMemoryScenarioTest.rangesOfAFailedServerOpenBesideTheMarksOfLiveClients`.
