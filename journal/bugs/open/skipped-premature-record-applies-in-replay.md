# With `skip.premature=true`, a replay applies a dead letter

- **Found by** a model's review of the fix for premature records, and shown in the simulator.
- **Symptom:** a record of an absent table, or with a future time, becomes a dead letter. A replay applies it once it is valid, even after later records of its row.
- **Cause:** nothing can use up its idempotency key.
- **Open:** the [design](../../design/interfaces/kafka-sink.md#premature-records) lists the rejected options. By default, the task stops at such a record.
- **Test:** `WorkerSimulationTest.skippedPrematureRecordHasNoEffectInAReplay` is expected to fail.
