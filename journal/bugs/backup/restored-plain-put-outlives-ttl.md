# In a restored table, puts without a timestamp outlive the time to live

**Found by** a model-run attempt to break the fixes of time, which restored a snapshot with one timestamp an hour ahead.

**Symptom.** Under a time to live of 10 s, a later put was returned at an age of over 20 s.

**Cause.** [The restore's pause](restored-cell-expires-early.md) lowers the cutoff until that has passed the snapshot's highest timestamp. `RedoRecord.beginCell` compensated
only cells with an explicit timestamp. Others expired late by at most the snapshot's age or that timestamp's lead, whichever is less.

**Fix.** During that lead, `RedoRecord.applyTo` gives an expiry timestamp to every value without a timestamp, also of increments and appends. Adding it to the logged record was
rejected: that may be at its size limit, and a replay could no longer raise the write time. A restore's pause never changes, so a replay computes the same value.
A write time before the restore counts as the restore's time, or a clock that is behind would save cells that have already expired.

**Cost.** 16 bytes for each such cell in memtables and runs, and one more copy of the mutation. Idempotency keys from that period still outlive their retention, which only prolongs deduplication.

**Tests.** `RestoredExpiryScenarioTest.putWithoutATimestampExpiresOnTimeAfterRestoringAFutureTimestamp` and `everyWriteExpiresOnTimeAfterRestoringAFutureTimestamp`.
