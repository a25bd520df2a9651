# One put to a range with a lost run makes its server drop all its ranges

**Found by** a model-run test of the stress area, which corrupted all replicas of a run, killed its owner and kept writing.

**Symptom.** The new owner saved one put to the range, and later closed its log, so all its ranges had to recover. No write to them failed.

**Cause.** `WriteAdmission.admitsPendingRecord` accepts puts before the range's store has opened. Only a fence takes them out of the log, so `RangeHost` closes
the log when it must shrink.

**Open.** No fix was attempted, for lack of time. A blocked range's pending records could move to a replicated file of their own.

**Test,** expected to fail: `RangeIsolationScenarioTest.putToARangeWithALostRunFailsOverNoOtherRange`.
