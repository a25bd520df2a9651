# In a restored table, puts without a timestamp outlive the time to live

**Found by** a model-run attempt to break the fixes of time, which restored a snapshot with one timestamp an hour ahead.

**Symptom.** Under a time to live of 10 s, a later put was returned at an age of over 20 s.

**Cause.** [The restore's pause](bug-restored-cell-expires-early.md) lowers the cutoff until that has passed the snapshot's highest timestamp. `RedoRecord.beginCell` compensates
only cells with an explicit timestamp. Others expire late by at most the snapshot's age or that timestamp's lead, whichever is less.

**Open.** Every cell could store an expiry timestamp during the lead. This was not tried: it adds 16 bytes to each cell of a mutation that may be at its size limit, replay could no longer
raise the cell's timestamp, and `VersionCursor.appendWithBase` drops the field. A mistake there would lose data, whereas this bug loses none.

**Test.** `RestoredExpiryScenarioTest.putWithoutATimestampExpiresOnTimeAfterRestoringAFutureTimestamp` is expected to fail.
