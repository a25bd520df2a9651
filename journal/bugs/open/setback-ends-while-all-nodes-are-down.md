# Rows expire early if a setback ends while all nodes are down

**Found by** a model-run test of the fixes of time, on real processes.

**How it shows.** All clocks are set back for longer than a table's time to live. All nodes stop, the clocks are corrected, and the nodes start. `confirm-time` then expires rows that are seconds old.

**Cause.** Timestamps stand still during a setback. Only [a running node](../time/setback-ends-while-servers-are-down.md) knows for how long, so a restart takes that period for a part of the outage.

**Possible fix.** Store the setback's measured duration like a rejected step. This has not been tried.

**Test.** `ClockFaultRetentionScenarioTest.endOfASetbackWhileAllNodesAreDownKeepsCells` is expected to fail.
