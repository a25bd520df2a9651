# After a restore into a cluster with late expiry, a keyed replay counted twice

**Found by** a model-run test of the operator's tools.

**How it showed.** A standby cluster was stopped for 20 minutes and then restored a backup. A replay that had failed with `KEY_EXPIRED` in the source applied again, and an expired cell returned.

**Cause.** The target's [late expiry time](../time/clock-jump-failover.md) was before the snapshot, so the cutoffs were below those by which the source had dropped keys. Successive restores also gave overlapping pauses.

**Fix.** A restored table computes its cutoffs, and starts its next pause, no earlier than the time of its restore.

**Test.** `TableExpiryTest`, `LateExpiryScenarioTest.successiveRestoresAfterLongOutageReviveNoCell`.
