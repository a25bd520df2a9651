# A connected client filled its buffer before it knew a table's quota

- **Found by** CI: `test_quota_delays_only_its_table_and_fails_no_write` failed now and then, with 1,990 of 4,000 writes timed out.
- **Symptom:** the first batch that a running client or gateway writes to a table with a quota is buffered whole, and its tail times out.
- **Cause:** writers waited only for a client's first map. A gateway had that already, so it accepted rows while it fetched the new table's ranges and quota. Once its code was compiled, it could accept all 4,000 in that time.
- **Fix:** `QuotaLookups` blocks the writers of each table without routes after 16 KiB, until its lookup ends or `stallTimeout` passes. The gateway waits for that too, also in a stream that does not wait for quotas.
- **Cost:** a large first batch to each table waits for one round trip, or for `stallTimeout` in an outage. Each write costs one more lookup in a set.
- **Test:** `QuotaBacklogScenarioTest.connectedClientLearnsTheQuotaOfATableAtItsFirstWrite`. Over 14 such batches at 200 rows/s, a warm gateway held up to 2,961 rows before the fix, and at most 82 after it.
