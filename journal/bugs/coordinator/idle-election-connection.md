# Behind a stateful firewall, a killed coordinator had no successor

**Found by:** a model-run test of the coordinator area, which dropped the packets of idle connections.

**Symptom:** No coordinator was elected in 45 s, although both standbys could open new connections to each other.

**Cause:** Election connections carry nothing between elections. ZooKeeper reads them without a timeout, and never replaces an open one.

**Fix:** `ElectionConnectionMonitor` resets a connection that delivers nothing for 2 s of an election. ZooKeeper's keepalive option would wait two hours, and
`softHalt` waits for a blocked write.

**Cost:** Such an election takes 2 s longer than a usual one. The monitor reads two private fields of ZooKeeper.

**Test:** `StalledMemberTest.followersElectALeaderAlthoughTheirElectionConnectionDeliversNothing`.
