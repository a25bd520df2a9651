# After an accepted gap is corrected, a range refuses writes for its length

**Found by** a model-run test of the documented limits, on real processes.

**How it shows.** All nodes restart 10 minutes ahead, which needs no confirmation. A session expires, the clocks are corrected, and its range refuses every write for 10 minutes.

**Cause.** The session raises the range's floor to a deadline from the wrong clocks.

**Attempt.** Heartbeats carried the accepted gap, and servers subtracted it from the sessions' time. That fixed the case on real processes.
But `BacklogSimulationTest.backlogCrossesTheNetworkAboutOnceAfterARestart` then counted 11 location requests instead of at most 10. Two other seeds passed, so the longer heartbeat probably only changed the schedule.

**Test.** `ClockFaultRetentionScenarioTest.rangeAcceptsWritesAfterAnAcceptedGapIsCorrected` is expected to fail.
