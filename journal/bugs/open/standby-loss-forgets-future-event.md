# After a standby's loss and a forced deletion, a future event counts twice

**Found by** a model-run test of the repair after a loss.

**Symptom.** A standby loses the key of an event whose time is ahead, and cannot copy it again. After `accept-loss` and `replication delete --force`, the event's replay counts twice. Release 0.3.0 refused it.

**Cause.** A standby's loss records no event times, so that a promotion refuses no replay. The deletion computes its bound from the remaining runs. The fix needs a stored bound that only the deletion reads.

**Test.** Expected to fail: `ReplayAfterLossScenarioTest.forcedDeletionAfterAStandbyHasLostAFutureEvent`.
