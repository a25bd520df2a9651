# Connect commits a transformation's failure without waiting for its dead letter

**Found by** a model-run test of the connectors, as a variant of the converter's rejections.

**Symptom.** With `errors.tolerance=all`, a record on which a transformation or another converter than `ExactJsonConverter` fails is committed even if the dead-letter queue refuses it.
That includes malformed JSON that reaches a transformation of its fields, such as `Flatten`.

**Cause.** `RetryWithToleranceOperator.execute` discards the future of the report, and the record never reaches the task.

**Tried.** A gap in the offsets proves nothing, because transactions, compaction and filters leave gaps too. A null value with a marker as its schema passes most transformations,
but one that drops the schema would turn the record into a tombstone, and so into a delete. The fix belongs in Connect.

**Test.** Expected to fail: `WorkerSimulationTest.waitsForTheDeadLetterOfAFailedTransformation`.
