# A forced deletion gives a loss to a complete range of a standby that is closed

**Found by** a model-run test of the repair after a loss.

**Symptom.** After a standby's restart, one server is late, and its ranges are closed. `replication delete --force` records a loss in them, so the replay of events that the standby never received fails with `KEY_EXPIRED`.

**Cause.** A new coordinator does not know the progress of a closed range, and counts it as incomplete.

**Fix.** The deletion waits for every range's answer, as a forced promotion does. The manifest alone cannot tell, because a copy can have started in the log.

**Cost.** A range that needs `declare-lost` or `accept-loss` delays the deletion until then.

**Test.** `ReplayAfterLossScenarioTest.forcedDeletionGivesNoLossToACompleteRangeThatIsClosed`.
