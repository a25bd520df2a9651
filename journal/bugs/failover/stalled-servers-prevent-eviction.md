# Two stalled servers without ranges prevent the eviction of a third

**Found by** a model-run review of the coordinator, from reading.

**Symptom.** In the simulator, two of eight servers are cut off from their peers, and 30 s later the owner of a range is too. It is not evicted.

**Cause.** A stalled server without ranges is never evicted, and `HealthPolicy` treats three stalled servers of up to eight as an outage.

**Attempt.** Counting only the stalled servers with ranges passed the test, but made another case worse. With the disks of a run's three holders hung
one after another, it evicted their owner, no server could open the range, and puts failed in 6 of 6 seeds. Without the change, the owner's log
avoided those disks and saved the puts in 5 of 6. In the sixth, every spare that it tried had a hung replica, and a put timed out.

**Fix.** Only stalled servers with ranges count against the budget. If the others would exceed it, an owner is evicted only if each of its runs has a holder that is not stalled.

**Tests.** `StalledServersScenarioTest.ownerIsEvictedBesideTwoStalledServers` and `ownerStaysWhileAllHoldersOfItsRunAreStalled`.
