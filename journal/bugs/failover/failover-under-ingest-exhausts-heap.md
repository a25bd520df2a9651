# The pools that can be on the heap exceeded it

**Found by** a model-run test of the stress area, which killed a server during an ingest of small rows.

**Symptom.** Survivors exited with `OutOfMemoryError` within seconds of the failover.

**Cause.** Memtable keys, sessions, replays and the cache could take 72% of `memory`, and the heap was 40%. The replay pool counted records, but not the object and index entry for each.

**Fix.** The heap is two thirds of `memory`, and full pools leave an eighth of it free. The replay pool counts 2.5 times in that sum. Pending records are charged for
the index that they will need.

**Cost.** With the default `memory`, the heap grows from 614 to 1,024 MiB, all resident from the start. Memtables shrink from 461 to 307 MiB, pending records from 307 to 205,
the cache from 154 to 128, and the replay pool from 192 to 48. So a server that recovers more than 48 MiB reads the log several times.
The log limit shrinks with the memtables, from 256 to 171 MiB, so runs are smaller. With the old limit, a backfill raised the 99th percentile of live writes in
`DiskBandwidthScenarioTest` from under 200 ms to about 300 ms in three of six seeds.

**Test.** `MemoryBudgetTest` and `MemoryLimitScenarioTest`.
