# A standby's gap aged the cells of its primary's rejected step

**Found by** a model-run test of the fixes of time, from reading, and reproduced in the simulator.

**Symptom.** Both clusters' clocks stepped an hour ahead, and only the standby restarted. After its promotion and `confirm-time`, a cell that was seconds old was gone.

**Cause.** The standby limited the primary's step to the difference between the two expiry times, which was 0 while its own gap was open. Its confirmation then counted the step as an outage.

**Fix.** The limit is the difference from the standby's cluster time. The pause for the step can therefore lie ahead of its expiry time, within the gap.

**Cost.** One stored field, from cluster version 3 on. If the standby's clocks are corrected after the promotion instead, its cells expire late by that step.

**Test.** `StandbyClockScenarioTest.gapOfTheStandbyDoesNotAgeCellsFromARejectedStep`.
