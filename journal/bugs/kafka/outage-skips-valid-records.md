# A tolerant task skips its backlog after a long outage

**Found by:** A model-run test of the documented limits.

**Symptom:** After an outage beyond the key retention, 1,000 valid puts were committed and not written.

**Cause:** `KEY_EXPIRED` counted as an invalid record, although it describes the delay of the sink.

**Fix:** It stops the task. `rowshard.skip.expired` permits the skip, because nothing else could pass an expired increment.

**Cost:** One record with an old event time stops a tolerant task that lacks that setting.

**Tests:** `WriteSchedulerTest.configurationErrorStopsEvenATolerantTask`.
