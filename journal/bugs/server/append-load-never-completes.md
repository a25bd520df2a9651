# An append reloaded its cells forever

**Found by** a model-run test of the storage engine.

**How it showed.** An append to three short cells timed out if they had replaced or outlived over 16 MiB of stored cells.

**Cause.** Values that had expired, or lost to a higher timestamp, took the round's memory. The needed value was dropped, and the same round repeated.

**Fix.** After a truncated round of the largest size, each cell's timestamp is known. A second pass copies only the current values, which fit unless the mutation is rejected for their size.

**Cost.** Such a mutation reads its cells twice.

**Test.** `LoadTest.obsoleteCellsDoNotDisplaceTheValuesOfAnAppend`.
