# After fast clocks were corrected, a loss window lay in the future

**Found by** a model-run test of upgrades and clocks.

**Symptom.** The window started two days after the lost rows were saved, and current events failed with `KEY_EXPIRED`.

**Cause.** A range's write time never decreases, and the window and the bound took it for the time of saving.

**Fix.** A manifest records the highest write time that was ahead of the cluster time, and a window that would start at or before it has no start. No window ends after the present, and a run without keys bounds no event time.

**Cost.** A lost run that has keys still bounds their event times by its write time, because they may be from the fast clocks. Current events are then refused until that time.

**Test.** `ReplayAfterLossScenarioTest.lossAfterFastClocksWereCorrected`.
