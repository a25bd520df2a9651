# The active coordinator resigned after a partition had healed

**Found by:** reading the coordinators' logs of the runs on separate machines. They had 15 resignations in nine runs, and in each the leader reported at least as many callers as the cluster had servers, less one.

**Symptom:** Ten seconds after a rack of 100 servers returned, the leader logged "387 servers call a standby, but only 299 reach this coordinator", in a cluster of 300. Its successor resigned
six seconds after its start. Others resigned while a cluster started, at 585 against 583.

**Cause:** A coordinator counted each log ID and each registering address for 5 s after one call, and five polls in 4 s decide a resignation. So a single stray call to a standby was enough.
A starting server makes one such call, its first `Register`. After a partition they are most likely heartbeats of closed logs, which TCP retransmits late; no packet trace confirms that.

**Fix:** A caller counts for 5 s after each call that follows another within 15 s. The first version required two calls within 5 s. But a server without a log waits 3 s for each silent coordinator, so starting servers that reached only one standby never counted, and the leader stayed.

**Test:** `IsolationMonitorTest.resignsOnlyForServersThatCallAStandbyRepeatedly` and `resignsForStartingServersThatReachOnlyOneStandby`.

**Second fix:** On separate machines, the leader still resigned in two of five runs after a rack had returned, and a standby was active 1.0 and 1.4 s later. Two late heartbeats of a closed log within 15 s counted as a caller, beside that server's new log.
A heartbeat now names its server's client address, as a registration does, so a server counts once whatever it sends. That adds about 20 bytes. Servers of 0.3.0 still count by log ID.
The test is `leaderStaysActiveIfAStandbyReceivesALateHeartbeatOfAClosedLog`.
