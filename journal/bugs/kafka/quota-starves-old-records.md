# Under a quota, the sink starves its oldest records

**Found by:** A model-run test of the clients.

**Symptom:** With 114,955 rows saved, the committed offset was 2,000. A record of another table took 33 s.

**Cause:** Each row that the client refused backed off by itself, so new records took the quota first. The waiting records filled the buffer, which paused every partition.

**Fix:** `ThrottleQueue` releases a throttled table's records in their order. Partitions that wait for a quota are paused at half of the buffer.

**Cost:** Two map lookups for each record.

**Tests:** `WriteSchedulerTest.quotaGoesToTheOldestRecordsAndDelaysNoOtherTable`, and quotas in `WorkerSimulationTest`.
