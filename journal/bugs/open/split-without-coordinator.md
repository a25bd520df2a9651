# Without a coordinator, a range that was due to split stopped serving

**Found by** a model-run review of the range lifecycle.

**How it showed.** 16 s after the coordinators died under load, all reads and writes of the range timed out.

**Cause.** The range closed, and then waited for its commit.

**Fix.** `RangeReleaser` neither prepares nor closes a range while its server has no coordinator. A range that closed just before the outage still waits, because its release may have committed.

**Test.** `PartialFailureScenarioTest.dueSplitWaitsForACoordinator`.
