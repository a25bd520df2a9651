# A Flink checkpoint committed rows that had failed

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** After an outage of 40 s, a streaming `INSERT` restarted from a later checkpoint, and succeeded with 201 of 300 rows.

**Cause:** The sink's timer flushed, its listener only recorded the failure, and the sink reset its count of pending rows. A checkpoint tests that
record only while the count is above 0.

**Fix:** Once Flink's listener has been given a failure, every `mutate` and `flush` of its mutator throws, so the count stays and the checkpoint fails.
With `sink.buffer-flush.max-rows=0` a checkpoint never calls the mutator, on HBase either.

**Test:** `TableCallTest.flinksSinkCannotFlushAfterAFailure`.
