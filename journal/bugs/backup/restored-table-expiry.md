# In a restored table, new puts outlived the time to live

**Found by** a model-run test of the backup area, which restored a snapshot after 45 s and put cells with timestamps from that interval.

**Symptom.** Under a time to live of 15 s, scans returned cells at ages of 18 s and 49 s. The second put should have been refused.

**Cause.** The table's one cutoff is lowered by the time that the data spent in the snapshot. That also prolonged cells that were written after the restore.

**Fix.** Such a cell stores a second timestamp, lowered by the same time, which is compared with the cutoff. A cutoff for each run was rejected, because merges
mix both kinds of cells in one row. Puts are refused by the corresponding timestamp.

**Cost.** 8 bytes for each such cell, in run format 4 and redo format 3. Tables that an earlier release restored keep the old behavior. The second timestamp is never below the
table's `expired_before_millis`, so a put can still expire late if the time to live was raised shortly before the snapshot.

**Test.** `RestoredExpiryScenarioTest.laterPutExpiresOneTimeToLiveAfterItsTimestamp` and `expiredPutIsRefused`.
