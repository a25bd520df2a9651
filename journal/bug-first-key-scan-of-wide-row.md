# A read of a wide row's first cells fetches the whole row

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** On a row of 300 MiB with `-Xmx256m`, reads with `FirstKeyOnlyFilter`, `ColumnPaginationFilter` or `setMaxResultsPerColumnFamily` that name no
family fail with "the row needs more than 129761280 bytes". The adapter of a0193c9c answered them. With `addFamily`, they succeed.

**Cause:** Since the fix of [bug-column-filter-omits-family.md](bug-column-filter-omits-family.md), `ReadPlan` sends a column limit only if the read names its
families. A row can have a family that the cached descriptor lacks, and servers order `f1:` before `f:`, unlike HBase, so the limit could select the wrong cells.

**Fix:** Open. Sending the limit again would replace an explicit error with wrong results. A fix needs servers that limit columns per family, or further
reads for unknown families in both gets and scans. There was no time to write and test either.

**Test:** `ReadPlanTest.serversLimitTheColumnsWithoutANamedFamily`, expected to fail. It checks the limit in the plan, not the heap.
