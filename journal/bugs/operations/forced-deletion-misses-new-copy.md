# A forced deletion missed a copy that had just started

**Found by** a model-run review of the repair after a loss, and then reproduced in the simulator.

**Symptom.** `replication delete --force` ran within half a second of the start of a copy. The range got no loss, although it had counters without their keys, so a replay counted twice.

**Cause.** The deletion used the owners' last answers, and the owners went on copying until they learned of it.

**Fix.** The deletion takes the promotion's path: it stops the servers with the role `PROMOTING`, and then asks them. The stored flag `deleting` keeps a new coordinator from promoting the table, which would fence the primary.

**Cost.** That flag needs cluster version 3. The deletion takes a few more rounds of 100 ms.

**Test.** `ReplayAfterLossScenarioTest.forcedDeletionOfAStandbyThatLacksKeys` and `interruptedDeletionEndsWithoutFencingThePrimary`.
