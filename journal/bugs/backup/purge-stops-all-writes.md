# A purge of admitted ranges stopped all writes

**Found by** a model-run test of the merges at a run budget of 0, which attacked [the reserve of one run per range](../memory/admitted-ranges-stop-all-writes.md).

**Symptom.** Three servers with `memory=256MiB` held 18,000 ranges with one idempotency key each. After a purge of their tables, every write to any table was refused indefinitely.

**Cause.** A purge ends a file before the first idempotency key, so it leaves one sorted run of two files. The coordinator counts files, but the merge at a run budget of 0 counted sorted runs,
so none was due. A merge of two ranges, and a split of a range with a sorted run of many files, can leave the same state.

**Fix.** That merge counts files too. Its inputs total at most an eighth of the size at which an output file ends, so it leaves one file and does not repeat.

**Cost.** At a run budget of 0, a purged range of up to 256 MiB is rewritten once more.

**Test.** `CompactionTest.runBudgetOfZeroMergesTheFilesOfAPurgeOnce`.
