# Steps of the clocks dropped changes that were seconds old

**Found by** a model-run test of change streams, on real processes.

**How it showed.** After `confirm-time` had accepted a correction of an hour, and also after a setback of an hour, a flush dropped new changes. `EARLIEST` skipped them silently.

**Cause.** A change file had the cluster time, and was compared with the raw expiry time. That ignored the pauses, and the expiry time stays ahead after a setback.

**Fix.** Files get the time of cells, and age like idempotency keys. A standby keeps its own pauses for keys and changes beside its primary's, which had replaced them.

**Cost.** Changes stay longer by a confirmed outage or a setback.

**Tests.** `ClockFaultRetentionScenarioTest.randomClockFaultsDropNothingEarly`, `confirmationOfARejectedStepKeepsChanges` and `setbackKeepsEarlierAndLaterChanges`, and `StandbyClockScenarioTest.standbyKeepsItsChangesAfterItConfirmsItsOwnStep`.
