# During a repair, the repeat of a lost put revives a deleted cell

**Found by** a model-run review of the [repair of keyed puts](../../design/operations/repair-replay.md).

**Symptom.** A put and its key are lost, and a later delete of its cell survives. A repeat of the put before `finish-repair` restores the cell, which stays until the replay reaches the delete.

**Cause.** A lookup returns no time for an absent cell, and a compaction can have dropped the tombstone. Refusing every put of an absent cell would restore no lost insert.

**Fix.** No mutation with a key [runs again during a repair](../../design/operations/repair-replay.md), and the replay consists of new writes.

**Test.** `RepairReplayScenarioTest.lateRepeatKeepsALaterDelete`.
