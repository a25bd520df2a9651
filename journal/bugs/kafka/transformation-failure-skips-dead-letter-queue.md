# Connect commits a transformation's failure without waiting for its dead letter

**Found by** a model-run test of the connectors, as a variant of the converter's rejections.

**Symptom.** With `errors.tolerance=all`, a record on which a transformation or another converter than `ExactJsonConverter` fails is committed even if the dead-letter queue refuses it.
That includes malformed JSON that reaches a transformation of its fields, such as `Flatten`.

**Cause.** `RetryWithToleranceOperator.execute` discards the future of the report, and the record never reaches the task.

**Tried.** A gap in the offsets proves nothing, because transactions, compaction and filters leave gaps too. A null value with a marker as its schema would become a tombstone in a transformation that drops the schema.

**Fix.** The task wraps the worker's error reporters, so it gets the outcome of every dead letter, and waits for them before each commit. That replaces the ten attempts with which it guessed at an immediate refusal.
It also stops after Connect has dropped a record whose retries a cancellation interrupted.

**Cost.** The sink depends on [private fields of the worker](../../design/interfaces/kafka-sink.md#connects-private-fields).

**Tests.** `WorkerSimulationTest.waitsForTheDeadLetterOfAFailedTransformation`, `ConnectIT.failedTransformationThatTheDeadLetterQueueRefusesIsNotCommitted`.
