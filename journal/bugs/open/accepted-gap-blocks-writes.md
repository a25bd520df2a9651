# After an accepted gap is corrected, a range refuses writes for its length

**Found by** a model-run test of the documented limits, on real processes.

**How it shows.** All nodes restart 10 minutes ahead, which needs no confirmation. A session expires, the clocks are corrected, and its range refuses every write for 10 minutes.

**Cause.** The session raises the range's floor to a deadline from the wrong clocks.

**Attempt.** Heartbeats carried the accepted gap, and servers subtracted it from the sessions' time. That fixed the case on real processes.
But `BacklogSimulationTest.backlogCrossesTheNetworkAboutOnceAfterARestart` then counted 11 location requests instead of at most 10.
That count is the maximum over the clients' jittered retries. It was 11, 10, 10, 9, 9 and 9 for seeds 1 to 6 with the fix, and 10, 10, 10, 9, 10 and 9 without it. So the longer heartbeat only changes the random schedule,
and the client's retries have no margin below the test's limit. The fix waits for a client that needs fewer requests during an outage.

**Test.** `ClockFaultRetentionScenarioTest.rangeAcceptsWritesAfterAnAcceptedGapIsCorrected` is expected to fail.
