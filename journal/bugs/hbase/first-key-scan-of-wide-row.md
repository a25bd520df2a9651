# A read of a wide row's first cells fetched the whole row

**Found by:** A model-run attempt to break the HBase adapter's fixes.

**Symptom:** On a row of 300 MiB with `-Xmx256m`, reads with `FirstKeyOnlyFilter`, `ColumnPaginationFilter` or `setMaxResultsPerColumnFamily` that name no
family failed with "the row needs more than 129761280 bytes". The adapter of a0193c9c answered them. With `addFamily`, they succeeded.

**Cause:** Since the fix of [bug-column-filter-omits-family.md](column-filter-omits-family.md), `ReadPlan` sent a column limit only if the read named its
families. A row can have a family that the cached descriptor lacks, and servers order `f1:` before `f:`, unlike HBase, so the limit could select the wrong cells.

**Fix:** With `CellSelection.limit_per_family`, servers return the first cells of each family, which include the row's first in any order. A read that names no
family still has no limit if it also filters qualifiers, or while a family is being deleted.

**Cost:** A field of protocol version 4. The server still traverses the whole row.

**Test:** `ReadPlanTest.serversLimitTheColumnsWithoutANamedFamily` and `TableCallTest.serversLimitTheColumnsOfEachFamily`. For the two remaining cases,
`ReadPlanTest.serversLimitTheFilteredColumnsWithoutANamedFamily` and `serversLimitTheColumnsWhileAFamilyIsBeingDeleted` are expected to fail.
