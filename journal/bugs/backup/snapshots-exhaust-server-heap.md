# Retained snapshots exhausted the servers' heap

**Found by** a model-run test of the backup area, which kept snapshots of an idle table with 200 ranges on each of three servers with `memory=256MiB`.

**Symptom.** After 60 snapshots, servers exited with `OutOfMemoryError`, and one did again after a restart.

**Cause.** A server opened each range of a snapshot like a live one, which takes about 10 KB with eight runs. Snapshots, new tables, splits and restores checked only the coordinator's heap.

**Fix.** A snapshot's range keeps only its packed manifest, and `SnapshotRepairer` opens its runs for one repair at a time. Servers register an eighth of their heap as memory for ranges.
`ServerRangeBudget` admits ranges within that memory on the servers that survive the loss of a machine or rack. Runs that ranges gain later lower the run budget, then stop splits, and at four times that memory stop writes.

**Cost.** Small clusters refuse ranges that would fit while their other pools are empty. A snapshot's range repairs one run at a time instead of two.

**Remaining risk.** The sizes are estimates from a class histogram. That eighth of the heap is also the slack of the pools, so full ranges and full pools together leave none.

**Tests.** `SnapshotMemoryScenarioTest`, `ServerRangeBudgetTest` and `SnapshotRangeStoreTest`.
