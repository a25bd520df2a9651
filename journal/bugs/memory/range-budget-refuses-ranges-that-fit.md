# The servers' range budget refused ranges that fit

**Found by** a model-run repetition of earlier tests of the stress and coordinator areas.

**Symptom.** Four default servers admitted only about 78,000 empty ranges, although they had held 200,000. Three with `memory=1024MiB` refused 6,700 ranges with bounds of 4,000 bytes.

**Cause.** [`ServerRangeBudget`](../backup/snapshots-exhaust-server-heap.md) gave ranges only the eighth of the heap that no pool takes. It also derived the number of runs from the manifest's size, which overstates a few runs.
The 5 KiB for an empty range are about right, by a class histogram.

**Fix.** Ranges may borrow three quarters of the session pool, which is the largest on the heap and can spill. Each server shrinks that pool by what its ranges take beyond the eighth, so the
sum of all limits is unchanged. New snapshots may not borrow. Servers and coordinators share the estimates of `RangeHeap`, which counts the real runs.

**Cost.** The stored field `ServerInfo.borrowable_memory_bytes`. While ranges borrow, marks spill and outcomes are evicted earlier.

**Regressions.** [Admitted ranges stopped all writes](admitted-ranges-stop-all-writes.md), so 200,000 ranges on four default servers are refused again. [Runs shrank the session pool](runs-shrink-session-pool.md).

**Tests.** `ServerRangeBudgetTest` and `SnapshotMemoryScenarioTest`.
