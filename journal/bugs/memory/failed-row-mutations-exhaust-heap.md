# Failed RowMutations exhausted the application's heap

- **Found by** a model-run test of clients and connectors, which wrote rows of 1 MB during an outage, without a flush.
- **Symptom:** `OutOfMemoryError` after 471 writes with a heap of 512 MiB.
- **Cause:** the byte limit of the failure lists counted only direct cells, of which a `RowMutations` has none.
- **Fix:** it counts steps, conditions, column ranges, keys and the overhead of objects.
- **Test:** `FlushReportTest.listOfFailuresIsBoundedInBytes`.
