# A forced deletion gives a loss to a complete range of a standby that is closed

**Found by** a model-run test of the repair after a loss.

**Symptom.** After a standby's restart, one server is late, and its ranges are closed. `replication delete --force` records a loss in them, so the replay of events that the standby never received fails with `KEY_EXPIRED`.

**Cause.** A new coordinator does not know the progress of a closed range, and counts it as incomplete. Waiting instead would block the deletion for a range that cannot open.

**Test.** Expected to fail: `ReplayAfterLossScenarioTest.forcedDeletionGivesNoLossToACompleteRangeThatIsClosed`.
