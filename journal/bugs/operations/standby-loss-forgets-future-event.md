# After a standby's loss and a forced deletion, a future event counts twice

**Found by** a model-run test of the repair after a loss.

**Symptom.** A standby loses the key of an event whose time is ahead, and cannot copy it again. After `accept-loss` and `replication delete --force`, the event's replay counts twice. Release 0.3.0 refused it.

**Cause.** A standby's loss records no event times, so that a promotion refuses no replay. The deletion computes its bound from the remaining runs. It also missed the keys that a copy had not delivered yet.

**Fix.** A standby's loss stores a bound that only the deletion reads. Each page of a copy has the highest event time of the primary's range, which the cursor keeps until the copy ends.
Before cluster version 3, a standby's loss of a future event refuses keys as in 0.3.0, and pages leave no bound.

**Cost.** One field each in the loss bound, the cursor and the page.

**Test.** `ReplayAfterLossScenarioTest.forcedDeletionOfAStandbyThatLacksKeys` and `ReplayAfterLossScenarioTest.forcedDeletionAfterAStandbyHasLostAFutureEvent`.
