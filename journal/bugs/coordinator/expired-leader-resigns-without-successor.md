# A leader with an expired certificate resigned without a successor

**Found by:** a model-run test of the coordinator fixes, which stopped a standby and set the leader's clock 400 days ahead, with TLS.

**Symptom:** No coordinator became active, so a dead server's ranges did not fail over.

**Cause:** [An earlier fix](../security/tls-leader-clock-locks-out-servers.md) resigned if one standby had a valid certificate. The former leader can open no new
connection, and one standby is no quorum.

**Fix:** Every coordinator polls the others, and reports those that answer from within the quorum with a valid certificate. A leader with an expired certificate
resigns, for that or for its server count, only if `CoordinatorReports` shows a quorum without it.

**Cost:** Each standby makes one call a second to each other coordinator. `ElectionStatus` has the new field `reachable_voters`.

**Test:** `IsolationMonitorTest.leaderThatTheNextQuorumNeedsResignsOnlyWithAValidCertificate`, `CoordinatorReportsTest`.
