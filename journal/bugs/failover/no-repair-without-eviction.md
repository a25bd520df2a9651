# `eviction=false` also disabled repair

**Found by** a model-run test of the operator area, which killed a server with that setting.

**Symptom.** After 80 s its runs still had two replicas, and no repair was queued.

**Cause.** Owners started the 60 s delay only when the map showed the server as evicted.

**Fix.** With that setting, the coordinator publishes `ServerInfo.failed` from a confirmed failure until the next heartbeat. Placement and repair treat such a server as down.

**Cost.** A new stored field.

**Test.** `FailureDetectionTest.failureIsPublishedWhileEvictionIsDisabled` and `DamagedReplicaTest.runOfAFailedServerNeedsRepairAfterTheDelayWithoutAnEviction`.
