# A purge near the range limit refuses writes for longer than their timeout

- **Found by** a model-run test of the range limit, after [the fix of an indefinite refusal](../backup/purge-stops-all-writes.md).
- **Symptom:** three servers with `memory=256MiB` held 18,000 ranges, each with two rows with idempotency keys, one of them deleted. During their purge, writes to another table were refused ("the metadata is too large") for 30 to 40 s on a busy machine, so an increment failed with `NOT_APPLIED`. Writes resumed by themselves. 634ae87d refused them for 25 s and 37 s.
- **Cause:** from the code and the merge counts, `RangePurger.advancePurges` starts all ranges at once. Each checkpoint flush adds a run, and each purge leaves three files until the next merge. `CompactionScheduler.hasCapacity` ignores the run budget, so the runs exceed the limit at which `ServerRangeBudget` stops writes.
- **Open:** no fix was tried. At a run budget of 0, a server could bound its purges in progress, including their flushes, and start none while a small merge is due.
- **Test:** `RangeMemoryScenarioTest.purgeOfAdmittedRangesFailsNoWriteOfAnotherTable`, marked `@ExpectedToFail`. It has 400 ranges on slow disks. The refusal grows with both: 12 s with 600 ranges and an extra latency of 20 ms, 26 s with 50 ms, and 51 s with 1,200 ranges and 50 ms. Without the purge, no write took a second at 50 ms.
