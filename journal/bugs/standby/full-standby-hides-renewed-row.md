# After a full cluster and a failover, a standby reported a renewed row as absent

**Found by** a model-run review of [the fix that frees a full standby](full-cluster-never-expires.md), and shown in the simulator. Release 0.3.0 does so for any standby that lags by a time to live.

**Symptom.** A standby's range deleted expired runs in a full cluster, and moved or split before it had caught up. A row that the primary had kept renewing was absent until then. A snapshot of such a range succeeded too. A stream's full copy already waited.

**Cause.** Only the owner's memory recorded that the range had expired cells without the primary's confirmation, and a capture did not ask.

**Fix.** The manifest that drops the runs stores the cutoff, which splits copy and merges maximize. It stays until the pages that confirm it are flushed, because a manifest can commit before the log does. A capture waits like a read.

**Cost.** A stored field, so the fix needs cluster version 3. If the range moves between its catch-up and its next flush, it serves no reads until it has one more page from the primary.

**Tests.** `StandbyForcedExpiryScenarioTest`. No test covers a merge.
