# A changed Kafka mapping applies uncommitted records again

**Found by** a model-run review of the documented limits, and reproduced by a model-run test of the sink's fixes.

**Symptom.** A throttled table held a partition's offset back, while 1,000 later trips of another table were saved. After `idempotency.key` was changed on the running connector, they were billed again, without an error.

**Cause.** The restarted task replays the uncommitted records with other keys, and knows nothing of the former mapping.

**Fix.** Before it writes, the task stores a hash of its mapping and an end of the written offsets [in the committed offset's metadata](../../design/interfaces/kafka-sink.md#connects-private-fields). A task with another mapping stops at a record below that end.

**Cost.** Each partition has one more commit for each of Connect's, and new records wait while the group's coordinator is unreachable. The check omits converters, and the records that release 0.3.0 has written.

**Tests.** `WorkerSimulationTest.uncommittedRecordIsNotAppliedAgainAfterAChangeOfTheMapping`, `ConnectIT.futureTimeStopsATolerantTaskAndItsUncommittedRecordsFixTheMapping`.
