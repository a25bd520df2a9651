# A changed Kafka mapping applies uncommitted records again

**Found by** a model-run review of the documented limits, and reproduced by a model-run test of the sink's fixes.

**Symptom.** A throttled table held a partition's offset back, while 1,000 later trips of another table were saved. After `idempotency.key` was changed on the running connector, they were billed again, without an error.

**Cause.** The restarted task replays the uncommitted records with other keys, and knows nothing of the former mapping.

**Options,** none of which was built. A hash of the mapping in the offsets' metadata cannot be read through `SinkTaskContext`, and is absent before the first commit.
It also cannot tell whether any later record was written. So the hash and a bound of the written offsets would have to be stored before the writes, for example in a table of the sink's own.

**Test.** Expected to fail: `WorkerSimulationTest.uncommittedRecordIsNotAppliedAgainAfterAChangeOfTheMapping`.
