# Increments of ranges with unreachable runs stall those of healthy ranges

**Found by** a model-run test of the core area, which paused the three holders of one table's runs and incremented two tables.

**Symptom.** Of 500 increments of the healthy table, at most 179 were saved in 50 s, with a mean latency of 20 s.

**Cause.** `LookupQueue` has 64 slots for all ranges of a server. A read of an unreachable run kept its slot for 5 s, and so did every retry. The same held
for load memory, the one exclusive round, the one read of a large cell, the memory of scans and the slots of compactions.

**Fix.** After one timeout, reads from that holder fail at once until it answers a probe (`UnresponsiveHolders`), which frees all of those. Before that timeout,
`LookupQueue` lets each range run one small read beyond its capacity once a read has taken 50 ms. That read holds no buffer while it waits.

**Cost.** Such a read is decoded on the event loop. A read that could have outlasted the rest of an outage now fails and is retried.

**Second fix.** Until that timeout, healthy ranges still waited for the memory of large cells. A shorter timeout would fail the reads of holders that are only slow, so `RunReader` tells the two apart:
250 ms after it has asked the last holder, it requests keep-alives, and fails the read if none arrives in 500 ms. Holders whose disks all hang answer those, and still cost 5 s.

**Tests:** `RangeIsolationScenarioTest.incrementsOfRangesWithUnreachableRunsDoNotDelayOthers`, `UnreachableRunScenarioTest`,
`RunFilesTest.readsFromAnUnresponsiveHolderFailAtOnceUntilItResponds`.
