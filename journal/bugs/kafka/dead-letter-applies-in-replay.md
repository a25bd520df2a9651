# A dead letter takes effect in a replay

**Found by:** A model-run test of the documented limits.

**Symptom:** A rejected increment of 100 applied in a replay, after the delete that followed it.

**Cause:** A rejection that depends on the row leaves the idempotency key unused.

**Fix:** Before a tolerant task skips an increment or append, `RejectionRecorder` uses its key for a delete of no column. The [design](../../design/interfaces/kafka-sink.md#final-rejections) says why the servers do not store rejections.

**Cost:** One more write for each skipped increment or append. Applying the event later needs a new key.

**Tests:** `WorkerSimulationTest`, `ConnectIT.deadLetterHasNoEffectInAReplay`.
