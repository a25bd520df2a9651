# A leader that could not call the servers kept its term

**Found by** a model-run test of the core, from reading.

**Symptom.** Heartbeats arrive, but the leader cannot open connections to the servers. It then has no clock vote, so a restarted server may never open its ranges.

**Cause.** [The rule for resigning](../coordinator/leader-without-servers.md) counted only incoming calls.

**Fix.** If most servers that send heartbeats answer no clock request, the leader has each standby ping them. It resigns after five polls in which a standby with as many callers reached a majority in this way.
If no coordinator can call the servers, none resigns. Nor does a leader that misses only a minority, because two such coordinators would alternate.

**Cost.** Coordinators serve `Probe`. During the fault, each standby pings those servers once a second.

**Open.** If each standby misses a server's heartbeats, none has as many callers, so the leader stays. A standby that replaced it would resign for it in turn, because
the rule for incoming calls ignores outgoing ones. A fix needs one ranking of both, which was not attempted.

**Tests.** `IsolatedLeaderTest.leaderThatReceivesHeartbeatsButNoResponsesResigns`, `IsolationMonitorTest.resignsOnlyIfAStandbyCanCallAMajorityThatTheLeaderCannot`.
Expected to fail: `IsolationMonitorTest.leaderThatCannotCallAnyServerResignsIfTheStandbysMissOneServer`.
