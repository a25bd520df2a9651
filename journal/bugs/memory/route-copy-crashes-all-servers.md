# Dropping an empty table crashed all servers of a cluster with long range keys

- **Found by** a model-run test of the limits.
- **Symptom:** 11 servers with `memory=256MiB` admitted 19,500 ranges with keys of 4 KiB. The next dropped table, or a killed server, made all of them exit with `OutOfMemoryError`.
- **Cause:** every server holds all start keys, here 78 MiB, but only a range's owner was charged for its key, so the budget grew with the number of servers. `RouteIndex.copy` then duplicated all keys while the old index was referenced.
- **Fix:** `ServerRangeBudget` charges the whole map once for each survivor, before a table, range, snapshot, grant, schema or quota is added. The index releases each block of keys once it is copied, and also compacts when the keys of replaced rows exceed a quarter of its estimate. A server lends session memory to its map, as it does to its ranges.
- **Clusters that already hold more** keep their writes, because the map counts neither for the write limit nor for the run budget. With the charge disabled, the same 19,500 ranges survived the drops and a kill (one run).
- **Cost:** that cluster now refuses its sixth table of 1,500 such ranges, and not its fourteenth. With short keys, the map of 320,000 ranges takes about 40 MB of the 358 MiB that a default server may use.
- **What failed:** the first version kept the copy of the keys that an owner was already charged for the map, and charged the map's keys twice. Five servers of 512 MiB then refused the 60,000 ranges of the scenario `RESTART_WITH_60000_RANGES`.
- **Not charged:** the connections of a standby's tables, and a range's list of change files.
- **Tests:** `ClusterMapHeapTest` runs the map in a small heap. `MapMemoryScenarioTest` fills a cluster with keys, tables, grants and quotas until it refuses them.
