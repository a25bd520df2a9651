# During a rejected step, the stored loss bound was below the printed window

**Found by** a model-run test of combined features.

**Symptom.** With clocks that had been corrected forward by 10 minutes, 100 replayed increments counted twice.

**Cause.** The report ended at the clocks' time, and the bound at the servers' time, which lags by the step.

**Fix.** Both use one reading and the later of the two times. The end of a sealed segment is raised by the step.

**Cost.** None.

**Test.** `ReplayAfterLossScenarioTest.lossOfASegmentDuringARejectedStep`.
