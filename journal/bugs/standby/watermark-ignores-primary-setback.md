# A standby's reader kept its watermark after the primary's clocks were set back

**Found by** a model's review of the code, and then reproduced in a scenario.

**How it showed.** After a setback of the primary by 10 minutes, a reader of the standby had a watermark 10 minutes above the timestamps of new changes.

**Cause.** A reader lowers its watermark by the time in each response, which was that of the standby's cluster alone.

**Fix.** A standby's response has the earlier of its own time and its estimate of the primary's. Readers of release 0.3.0 benefit too.

**Cost.** None. A server knows the primary's time only once the primary has answered it.

**Test.** `StandbyStreamScenarioTest.watermarkFallsWithTheClocksOfThePrimary`.
