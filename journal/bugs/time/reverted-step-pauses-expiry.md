# A clock step that is reverted without a coordinator delays expiry

**Found by** reading, in a model-run review of the fixes of time. It was reproduced only in the simulator.

**How it shows.** All clocks step 10 minutes ahead, and the coordinator rejects the step. All coordinators stop, and the clocks are corrected.
After the coordinators start, a cell whose time to live ended in the outage is returned. Expiry is late by the outage, and at most by the step.

**Cause.** `ClockStepPauses` takes the gap between the committed expiry time and the next accepted vote for the stored step, and pauses expiry for it.

**Attempt.** A build added no pause for a gap shorter than the stored step. The test passed, but after a step that was reverted by half and then accepted
by a restart, a cell expired early on all three seeds. That is the worse error, because an idempotency key that expires early lets a replay count twice.
The servers' measured time and expiry limit are no evidence either: a term can raise both to the stepped time before it commits the pause.

**Fix.** Only [`confirm-time`](../../design/coordinator/time-confirmation.md) adds the pause. Servers that ran through the outage have measured it, so no gap remains.
After a restart of all nodes, the two cases are indistinguishable, and the operator chooses with `--discard-step`.

**Test.** `AcceptedClockStepScenarioTest.stepRevertedWithoutACoordinatorDelaysNoExpiry` and `partlyRevertedStepExpiresNothingEarlyAfterARestart`, which fails with the attempt.
