# An election stalled long after a partition had healed

**Found by:** a model-run test of the coordinator area, which partitioned all coordinators for 58 s.

**Symptom:** None was elected for another 50 s.

**Cause:** The repeated votes queued behind TCP's exponential backoff, on connections that ZooKeeper never replaces.

**Fix:** That of [the idle election connection](idle-election-connection.md).

**Test:** `StalledMemberTest.followersElectALeaderAlthoughTheirElectionConnectionDeliversNothing`.
