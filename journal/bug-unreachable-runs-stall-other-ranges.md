# Increments of ranges with unreachable runs stall those of healthy ranges

**Found by** a model-run test of the core area, which paused the three holders of one table's runs and incremented two tables.

**Symptom.** Of 500 increments of the healthy table, at most 179 were saved in 50 s, with a mean latency of 20 s.

**Cause.** `LookupQueue` has 64 slots for all ranges of a server. A read of an unreachable run keeps its slot for 5 s, and one lookup may take 16, so four
ranges take all.

**Open.** No fix was attempted, for lack of time. The slots of each range could be limited, and a read could fail at once if too few holders are live.

**Test,** expected to fail: `RangeIsolationScenarioTest.incrementsOfRangesWithUnreachableRunsDoNotDelayOthers`.
