# Rows expired early if a setback ended while all servers were down

**Found by** a model-run test of the fixes of time, on real processes.

**How it showed.** All clocks were set back for longer than a table's time to live of 70 s. The servers were stopped, the clocks corrected, and the servers started. Rows that were 34 s old were gone.

**Cause.** The [pause for the return](end-of-setback-expires-rows.md) needed the time of a running server.

**Fix.** The coordinator keeps the servers' last time, and advances it with its monotonic clock.

**Remaining.** That time is not stored, so a change of the active coordinator needed [another fix](setback-ends-while-all-nodes-are-down.md).

**Test.** `ClockFaultRetentionScenarioTest.endOfASetbackWhileTheServersAreDownKeepsCells`.
