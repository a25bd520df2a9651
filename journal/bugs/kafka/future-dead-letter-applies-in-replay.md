# A Kafka record that was skipped for a future time takes effect in a replay

**Found by** a model-run test of the sink's fixes. Release 0.3.0 has it too.

**Symptom.** A put, a delete and an append were dead letters, because their event time was over a day ahead. A replay applied them once it no longer was, after the later puts of their rows. The delete removed a saved row.

**Cause.** The limit moves with the clock, and the servers refuse the marker of a [final rejection](../../design/interfaces/kafka-sink.md#final-rejections) for the same event time. Puts and deletes get no marker.

**Fix.** Such a [premature record](../../design/interfaces/kafka-sink.md#premature-records) stops the task, so it takes effect in its order once it is valid.

**Cost.** One such record stops a tolerant task until an operator acts. With `skip.premature=true`, the task skips it, and a replay can apply it as before.

**Test.** `WorkerSimulationTest.recordWithAFutureEventTimeStopsTheTaskAndIsAppliedInOrder`.
