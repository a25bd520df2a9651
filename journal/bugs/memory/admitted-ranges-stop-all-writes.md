# Admitted ranges stopped all writes once each had a run

**Found by** a model-run test of the memory area, which attacked [the larger range budget](range-budget-refuses-ranges-that-fit.md).

**Symptom.** Three servers with `memory=256MiB` admitted 24,000 ranges. After one flush of 20,000 of them, every write to any table was refused indefinitely.

**Cause.** Let C be an eighth of the surviving servers' heap. Empty ranges of 5 KiB were admitted up to 2.8 C. A run adds 4 KiB, which makes 5 C, and writes stop at 4 C.
Compaction also kept three runs per level at any run budget, so a reserve of one run would only have delayed the outage until the second flush.

**Fix.** New tables, restores and splits must leave the ranges within 3.65 C with one run each. Beyond 2.8 C the run budget is 0, at which a range merges all its newest runs, up to 256 MiB.
Compaction thus brings admitted small ranges back below the write limit. With thousands of merges due at once, `CompactionScheduler` then occupied the event loop by scanning all ranges after each flush and job, so it now keeps the due jobs sorted.

| Case | C | Empty | One run each | Result |
|---|---|---|---|---|
| 6,700 ranges, bounds of 4,000 bytes, three servers of 1,024 MiB | 171 MiB | 1.1 C | 1.2 C | Admitted |
| 60,000 ranges, bounds of 256 bytes, five servers of 512 MiB | 171 MiB | 2.2 C | 3.6 C | Admitted |
| 200,000 ranges, four default servers | 384 MiB | 2.6 C | 4.6 C | Refused from 158,000 on |

The factor 3.65 leaves the most memory for flushes while the second case, `RESTART_WITH_60000_RANGES`, is admitted. The third would take 58% of the heap, and 83% between a flush and its merge,
while the other pools may take 65%. The estimates cannot be lowered: class histograms showed 4.5 KiB per empty range, and 3.3 KiB per run of one row, including its cached sections.

**Cost.** Beyond 2.8 C, each flush rewrites up to 256 MiB. A later round of writing and flushing 29,000 ranges took 34 s, and the first 13 s.

**Remaining risk.** Writes pause if flushes outpace merges by 0.35 C. Ranges far above 256 MiB keep several runs, and can still stop writes until servers or memory are added.

**Tests.** `RangeMemoryScenarioTest.admittedRangesStayWritableWhenEachIsFlushedRepeatedly`, `ServerRangeBudgetTest.tablesAndSplitsStopBeforeOneRunPerRangeWouldStopWrites`
and `CompactionTest.runBudgetOfZeroMergesAllRunsButLargeOnes`.
