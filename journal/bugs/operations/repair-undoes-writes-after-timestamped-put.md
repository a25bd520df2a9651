# The repair of a put with its own timestamp undid later writes

**Found by** a model-run test of the repair after a loss.

**Symptom.** A lost put had a key and its own timestamp. After a complete replay in order, it had replaced a later put with the same timestamp, and revived a row that was deleted later.

**Cause.** Such a mutation skipped the check for later cells. Its cells lacked the timestamp of the acceptance, so the following duplicates could not change them.

**Fix.** No mutation with a key [runs again during a repair](../../design/operations/repair-replay.md), and the replay consists of new writes.

**Test.** `RepairReplayScenarioTest.replayOfATimestampedPutKeepsLaterWrites`.
