# Writes to a missing table slowed their thread's writes to other tables

- **Found by** a model-run test of the [wait for a table's quota](first-write-misses-quota.md), on real processes. No release had the bug.
- **Symptom:** a thread offered 5,000 rows/s, half of them to a table that did not exist. The other table got 3,995 and 9,067 of its 25,000 rows in two runs, and 24,999 with the client of 0.3.0.
- **Cause:** a missing or denied table never gets routes, so its writers waited for another lookup after each 16 KiB.
- **Fix:** after a lookup has failed for good, `QuotaLookups` blocks no writer of that table until the wait's `stallTimeout` ends.
- **Cost:** if the table is created with a quota within that time, its first batch does not wait for the quota.
- **Test:** `QuotaBacklogScenarioTest.failedLookupBlocksNoFurtherWriteUntilItsTimeout`.
