# Admitted ranges with long bounds exhausted a server's heap

**Found by** a model-run test of the merges at a run budget of 0, which attacked [the larger range budget](range-budget-refuses-ranges-that-fit.md).

**Symptom.** Four servers with `memory=256MiB` held 6,600 ranges with bounds of 4,000 bytes. After two were down for 20 s and a third was evicted, one received 3,874 ranges and exited with `OutOfMemoryError`.

**Cause.** A heap dump at such an exit showed 83 MiB for three copies of the bounds of 3,632 ranges: in the record, the `Range` and the store. The budget counts those, but not the 33 MiB of the cluster map,
which has the start keys of all ranges, or the 32 MiB of an assignment list that was being decoded.

**Fix.** The `Range` and the store share the record's arrays. The estimate stays at three copies, two of which now cover the map and the assignments, so the same ranges are admitted.
With the third server paused for 7 s, the earlier build exited, and the fixed one had at most 129 of 185 MiB in use after a full collection.

**Rejected.** `RESTART_WITH_60000_RANGES` needs just over half of the session pool. Lending that instead of three quarters would admit only a sixth fewer ranges with long bounds, and as many with short ones,
which the reserve of one run limits.

**Remaining risk.** The budget allows for the loss of one machine or rack. With all 29,500 admitted ranges of short bounds, full disks and a lost disk were followed by evictions of silent servers,
which moved up to 20,799 ranges to one. No server exited and no answer was wrong, but the cluster took over two minutes to recover on a loaded machine. By reading, the map outgrows its share in a large cluster
of small servers with long bounds, if the coordinators have enough memory to admit them.

**Tests.** `RangeTest.boundsAreNotCopied`, `RangeBoundsMemoryTest` and `ByteStringsTest`.
