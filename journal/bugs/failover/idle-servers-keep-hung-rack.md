# Idle servers prevented the eviction of a hung second rack

**Found by** the cluster simulation, in seed 9700315 at `634ae87d`.

**Symptom.** The disk of the only server outside a rack of four hung. Puts timed out for as long as it did.

**Cause.** Every log [needs that server until it is evicted](../../design/failover/rack-loss.md), which took reports from most servers of the large rack. An idle log
has spares, and its barriers wait for no disk, so only the two busy servers reported. Three stalled logs counted as an outage, so no other rule applied.

**Fix.** One report suffices if every running server of the other racks has reported a stall for the stall timeout, [and a hung disk](stale-report-evicts-healthy-rack.md). The majority remains necessary
otherwise, because the fault may be the reporter's own.

**Tests.** `RackScenarioTest.hungDiskInTheSecondRackIsEvictedAlthoughHalfOfTheFirstIsIdle`, and the `one blocked` cases of `HealthPolicyTest`.
