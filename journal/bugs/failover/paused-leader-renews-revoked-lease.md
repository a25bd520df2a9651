# A paused former leader renewed a revoked lease

- **Found by** a model-run test of recovery.
- **Symptom:** three of seven servers were cut off with a frozen former leader, and declared lost. When that coordinator resumed, a put on its side was saved and later vanished, and a get returned an overwritten value.
- **Cause:** any heartbeat response renewed a lease. The resumed leader stayed active for about 100 ms, and answered from its old metadata.
- **Fix:** a heartbeat carries its send time, and the response names that of the last heartbeat before a batch that has committed. The server renews its lease from that time. A heartbeat forces a commit once its lease is a second old, and each commit serves all logs.
- **Options:** requiring a commit within the last 5 s of the coordinator's own clock fails if a frozen machine's clock stops too. Holding heartbeat responses until a commit would disturb failure detection. A first version took its heartbeats when it forced the write, and not when the batch was cut. With commits of 4 s, leases then expired.
- **Cost:** an idle coordinator commits about once a second. A lease lasts about 9 s after the last heartbeat instead of 10, and if commits take 5 s or more, only the other servers can keep it renewed. Two optional protocol fields are new, and the fix holds once the server and the coordinator both have it.
- **Tests:** `LogLeaseScenarioTest.coordinatorThatCommitsNothingRenewsNoLease`, and `coordinatorWithSlowCommitsRenewsLeasesWithoutGrantors` for the cost.
