# A leader that up to half of the servers could not reach kept its term

**Found by:** a model-run test of [the first fix](leader-without-servers.md), which cut two of four servers off from only the active coordinator.

**Symptom:** The two were too many to evict, and stayed without a coordinator.

**Cause:** Servers called a standby only while the leader did not answer. A standby's count was thus the servers that missed the leader, not those that it could serve.

**Fix:** Each server also sends each standby a heartbeat every 2 s. The rule is unchanged: a leader resigns only for a strictly higher count, so a partition in which
no coordinator reaches more servers causes no election.

**Cost:** Two more connections and one more call a second for each server. One server that misses only the leader for about 10 s now causes an election.

**Tests:** `HeartbeatSenderTest.serverThatReachesTheActiveCoordinatorKeepsCallingTheStandby`, `IsolationMonitorTest`. The former `resignsIfHalfOfTheServersReachOnlyAStandby`
passed the rule the wrong count of 2 as an input. Resigning for that tie would repeat forever, so the test now passes the count of 4.
