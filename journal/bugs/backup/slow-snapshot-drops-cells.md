# A snapshot lacked the cells that expired before its flush

**Found by** a model-run test of the operator's tools, which delayed a snapshot for 30 s with a full disk.

**Symptom.** The snapshot was complete, but had none of the 101 rows that were live at its time.

**Cause.** Flushes and compactions of the source used the current expiry time, and stored its cutoff in runs that the snapshot then listed.

**Fix.** They use a separate retention time from heartbeats, which stays at the snapshot's time until the attempt ends. Reads still use the expiry time.
This also keeps the idempotency keys that expire during the attempt.

**Cost.** No table's newly expired data is removed during an attempt. Because full disks may need that space, an attempt now fails after 5 minutes without a flushed range, and a waiting command repeats it.

**Test.** `RestoredExpiryScenarioTest.snapshotKeepsCellsThatExpireBeforeItsFlush`.
