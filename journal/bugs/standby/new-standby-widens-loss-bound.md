# A new standby applied one range's loss bound to all ranges

**Found by** a model-run test of combined features.

**Symptom.** After a switchover, a new event in an unaffected range failed with `KEY_EXPIRED`.

**Cause.** The primary reported one merged bound.

**Fix.** It reports a bound for each range, and the standby keeps every split key between an affected and an unaffected range.

**Cost.** A primary of release 0.3.0 still reports one bound.

**Test.** `ReplayAfterLossScenarioTest.switchoverRefusesOnlyTheKeysOfTheRangeWithALoss`.
