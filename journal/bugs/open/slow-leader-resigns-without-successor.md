# A leader with a slow disk resigned without a successor

**Found by:** a model-run test of the coordinator fixes, which partitioned the two standbys and delayed the leader's syncs by 1.5 s.

**Symptom:** No coordinator became active, so a dead server's ranges did not fail over.

**Cause:** [An earlier fix](../coordinator/hung-leader-disk-is-healthy.md) resigned whenever the leader's log lagged. Every new quorum needed the slow member.

**Fix:** The leader resigns for its log only if [the standbys' reports](../coordinator/expired-leader-resigns-without-successor.md) show a quorum without it.

**Cost:** While the standbys are partitioned, `status` does not report the leader's hung disk, and its unlogged transactions have no bound. `wait-replicated`
still needs that disk. The leader may miss a partition that began in the last 2.5 s.

**Test:** `StalledMemberTest.leaderWithAHungLogContinuesIfItsStandbysCannotReachEachOther`, `CoordinatorReportsTest`.

**Open:** With syncs of 4 s on the leader and 1.5 s on both standbys, the leader resigned for missed pings, and none was active 50 s later. a0193c9c does the
same. With 3 s and 0.8 s, a successor was elected. [One cause](../../design/testing/open-bug-tests.md) is fixed: a candidate synced a log without unsynced transactions, so its follower
waited for four syncs instead of two. `SlowSyncTest` covers that with syncs of 2 s. The run with a leader's syncs of 4 s was not repeated.
