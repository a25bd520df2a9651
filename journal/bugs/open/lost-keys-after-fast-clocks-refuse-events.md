# After fast clocks, the loss of a run with keys refuses current events

**Found by** a model-run review of the fix for [windows in the future](../time/corrected-clocks-loss-window.md).

**Symptom.** A range was written while all clocks were ahead. After their correction, it loses a run that has idempotency keys. Current events then fail with `KEY_EXPIRED` until the wrong time is reached.

**Cause.** A run bounds its event times only by its write time, which never decreases. A lower bound would let an event with a time from the fast clocks count twice. The fix needs the highest event time in the run's summary.

**Test.** Expected to fail: `ReplayAfterLossScenarioTest.lossOfKeysAfterFastClocksRefusesNoCurrentEvent`.
