# After a second restore, recent puts were rejected as expired

**Found by** a model-run test of the operator's tools.

**How it showed.** A table was restored, lost its time to live, and was restored again. A put from just after the second snapshot "had already expired".

**Cause.** The second pause stored the table's floor lowered by the first pause, but was compared with values that were not lowered.

**Fix.** It stores the floor plus the earlier pauses.

**Test.** `RestoredExpiryScenarioTest.putFromASecondPauseIsSavedIfTheTimeToLiveWasRemovedAfterTheFirst`.
