# After fast clocks, the loss of a run with keys refuses current events

**Found by** a model-run review of the fix for [windows in the future](corrected-clocks-loss-window.md).

**Symptom.** A range was written while all clocks were ahead. After their correction, it loses a run that has idempotency keys. Current events then fail with `KEY_EXPIRED` until the wrong time is reached.

**Cause.** A run bounds its event times only by its write time, which never decreases. A lower bound would let an event with a time from the fast clocks count twice.

**Fix.** From cluster version 3 on, a run's summary has its highest event time. A key without a readable event time still counts with its write time, because its replay may name a time of the fast clocks, and would then count twice.

**Cost.** One more summary field, in runs whose event times all lag by over 5 s.

**Test.** `ReplayAfterLossScenarioTest.lossOfKeysAfterFastClocksRefusesTheirEventTimes` and `ReplayAfterLossScenarioTest.lossOfKeysAfterFastClocksRefusesNoCurrentEvent`.
