# One put to a range with a lost run makes its server drop all its ranges

**Found by** a model-run test of the stress area, which corrupted all replicas of a run, killed its owner and kept writing.

**Symptom.** The new owner saved one put to the range, and later closed its log, so all its ranges had to recover. No write to them failed.

**Cause.** `WriteAdmission.admitsPendingRecord` accepts puts before the range's store has opened. Only a fence took them out of the log, so `RangeHost` closed
the log when it had to shrink, or when the coordinator moved the range after 4 s of failed opens.

**Fix.** When the log must shrink, `PendingRecordCopier` appends a blocked range's records again, 1 MiB a tick. One commit then sets `PendingLog.superseded_lsn`,
so a replay sees all originals or none. A part of them would raise their sessions' marks, and hide the copies of the others. A file of their own was rejected,
because repair, garbage collection and loss reports would each have to know it.

`RangeFailures` no longer asks for the move of such a range if its run or earlier log has no intact replica on a live server. No other owner could open it.

**Cost.** Two stored fields, and one copy of the records each time that the log grows by its limit. A loss report for copies has no start time.

**Not changed.** Three events still close the log: a failure that another owner may not have, an operator's drain, and `accept-loss`.
The last restarts the log of every owner of a lost run, with or without pending records.

**Tests:** `RangeIsolationScenarioTest.putToARangeWithALostRunFailsOverNoOtherRange`, `PendingCopyScenarioTest`, `PendingRecordCopierTest`.
