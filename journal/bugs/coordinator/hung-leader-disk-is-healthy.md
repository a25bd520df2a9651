# The active coordinator's hung disk went unnoticed

**Found by:** a model-run test of the coordinator area, which blocked the leader's syncs.

**Symptom:** `status` was healthy and `wait-replicated` succeeded. After one standby stopped, nothing committed.

**Cause:** ZooKeeper commits with any two acknowledgements, and applies its timeout only to followers. The leader also queued its unlogged transactions without
a bound.

**Fix:** The leader resigns once its log lacks, for 2.5 s, a transaction that both standbys have. Its successor reports it as missing. `wait-replicated` [needs
the leader's acknowledgement too](wait-replicated-precedes-metadata-copy.md).

**Cost:** A stall of 2.5 s on the leader's disk alone causes an election.

**Test:** `StalledMemberTest.leaderWithAHungLogResignsAndIsReportedAsMissing`.
