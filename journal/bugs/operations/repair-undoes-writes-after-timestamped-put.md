# The repair of a put with its own timestamp undid later writes

**Found by** a model-run test of the repair after a loss.

**Symptom.** A lost put had a key and its own timestamp. After a complete replay in order, it had replaced a later put with the same timestamp, and revived a row that was deleted later.

**Cause.** Such a mutation skipped the check for later cells. Its cells lacked the timestamp of the acceptance, so the following duplicates could not change them.

**Fix.** An unknown key is refused if its mutation has a timestamp.

**Cost.** Such puts must be replayed without keys, as in 0.3.0.

**Test.** `RepairReplayScenarioTest.replayOfATimestampedPutKeepsLaterWrites`.
