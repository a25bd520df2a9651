# JanusGraph's queries with a limit fetched the whole vertex

- **Found by** a model-run test of clients and connectors.
- **Symptom:** the lookup of a vertex with 225,000 edges took 3.3 s, and with 250,000 it failed in a heap of 512 MiB. HBase needs at most 23 ms.
- **Cause:** JanusGraph sends a `ColumnPaginationFilter` with a column offset, for which the adapter sent servers neither the limit nor the column range.
- **Fix:** in a read of one named family, the offset is a column range, and servers apply it and the limit.
- **Test:** `ReadPlanTest.serversLimitTheColumnsAfterAColumnOffset`, `TableCallTest.serversLimitTheColumnsOfEachFamily`.
