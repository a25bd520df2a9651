# `drain --rack` succeeds although the rack has all replicas of some runs

- **Found by** a model-run test of the core.
- **Symptom:** just after a cluster has grown from one rack to three, the documented restart of the first rack fails up to 42 of 60 increments.
- **Cause:** `ServerStateChanges.verifyGroup` infers the placement of files from the present racks of the servers.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: wait until no file is misplaced, as `wait-replicated` does.
- **Test:** `GroupDrainReplicaScenarioTest.drainOfTheFirstRackLeavesNoRunOnlyInIt`, an expected failure.
