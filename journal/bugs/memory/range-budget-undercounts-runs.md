# The servers' range budget undercounted the heap of runs

**Found by** a model-run test of the fixes for server memory, which wrote small rows to 9,000 admitted ranges on three servers with `memory=256MiB`.

**Symptom.** A server with 3,000 ranges and 15,336 runs had 137 MB of live heap, but its ranges counted as 62 MB. No server failed.

**Cause.** `ServerRangeBudget` assumed 3 KiB for a run, while [its garbage estimate](../server/garbage-never-removed.md) alone had grown to between 4 and 10 KiB.

**Fix.** `GarbageEstimate` packs an item into 8 bytes instead of 20, and a run counts as 4 KiB. Counting 8 KiB instead would have stopped splits at 60,000 ranges of 80 runs on 300 servers.
With 13,504 runs, the same load left 95 MB of live heap, caches and memtables included, and the ranges counted as 71 MB.

**Cost.** Sampled sizes and probabilities are rounded by up to 1.5%. Servers admit a quarter fewer runs.

**Remaining risk.** 4 KiB is typical, and no bound. A run with values, tombstones and row deletes takes up to 2 KiB more. Each run takes 3 KiB more until all runs of its range have estimates of format version 4.

**Tests:** `GarbageEstimateEncodingTest` and `ServerRangeBudgetTest`. `ServerConfigTest` and `SnapshotMemoryScenarioTest` check that the default budget follows `memory`.
