# Stopping decommissioned servers delayed a real failover

**Found by** a model-run test of the operator's tools, in which `table create` took 20.7 s after four decommissioned servers were killed together.

**Symptom.** In the simulator, an owner that crashed with them, or 12 s later, kept its range for the grace period.

**Cause.** `HealthPolicy` counted them in an outage, a lost rack, a widespread stall and the recent evictions, although nothing depends on them.

**Fix.** They count in none of these, nor in the cluster's size. Drained servers, and stalled ones without ranges, still count: they hold replicas that a recovery may need.

**Tests.** `DecommissionedServerScenarioTest`, and the `DECOMMISSIONED` cases of `HealthPolicyTest`.
