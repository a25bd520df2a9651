# A Kafka record that was skipped for an absent table takes effect in a replay

**Found by** a model-run review of the fix for dead letters that apply in a replay.

**Symptom.** A record names a table in its key, value or header, and goes to the dead-letter queue because that table is absent. After the table is created, a replay applies it, also after later records of its row.

**Cause.** A rejection is made final by using up its idempotency key, and an absent table has no keys. Stopping the task instead would let one record with a wrong name block its partition.

**Fix.** Such a [premature record](../../design/interfaces/kafka-sink.md#premature-records) stops the task, so it takes effect in its order once it is valid.

**Cost.** One such record stops a tolerant task until an operator acts. With `skip.premature=true`, the task skips it, and a replay can apply it as before.

**Test.** `WorkerSimulationTest.recordOfAnAbsentTableStopsTheTaskAndIsAppliedInOrder`.
