# A restarted server renewed the lease of an owner that was declared lost

**Found by** a model-run attempt to break the fixes of the operator's commands, on real processes.

**How it showed.** Three of seven servers were cut off and declared lost. A fourth restarted on their side. The old owner then saved a put, which was lost.

**Cause.** A witness confirmed any caller that its map lacked, and a restarted process has no map until it reaches a coordinator.

**Fix.** A witness confirms only a caller whose entry it has, at no higher version than the caller's own. A new process's first map is at least as recent as its predecessor's, so a refusal outlasts a restart.

**Cost.** A server that restarts during a coordinator outage counts as down for the others' leases. An owner that missed the last change of its own entry before an outage, such as `disk_full`, is refused by the witnesses that have it.

**Test.** `LogLeaseScenarioTest.restartedWitnessRenewsNoLease`.
