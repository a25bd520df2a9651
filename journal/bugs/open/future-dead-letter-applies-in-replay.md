# A Kafka record that was skipped for a future time takes effect in a replay

**Found by** a model-run test of the sink's fixes. Release 0.3.0 has it too.

**Symptom.** A put, a delete and an append were dead letters, because their event time was over a day ahead. A replay applied them once it no longer was, after the later puts of their rows. The delete removed a saved row.

**Cause.** The limit moves with the clock, and the servers refuse the marker of a [final rejection](../../design/interfaces/kafka-sink.md#final-rejections) for the same event time. Puts and deletes get no marker.

**Options,** none of which was built. A marker without an event time lasts only one retention, and refuses the corrected resend of an event whose time had the wrong unit.
A comparison with the Kafka timestamp gives the same result in each replay, but rejects valid records whose Kafka timestamp is old. Stopping the task lets one wrong clock block a partition.

**Test.** Expected to fail: `WorkerSimulationTest.recordWithAFutureEventTimeHasNoEffectInAReplay`.
