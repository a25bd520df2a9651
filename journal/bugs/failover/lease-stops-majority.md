# Without a coordinator, one dead server stopped healthy ones

**Found by** a model-run attempt to break the fixes of the operator's commands.

**How it showed.** With two servers on each of three machines, one dead server stopped five of six ranges.

**Cause.** The new log lease asked one fixed server of each machine, and did not count the owner's machine towards the majority.

**Fix.** Any server confirms for its machine, and the owner's machine counts.

**Test.** `LogLeaseScenarioTest.ownerCountsTowardsItsMajorityAndAnyServerConfirmsForItsMachine`.
