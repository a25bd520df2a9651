# A scrape of `/metrics` crashed servers that held many tables

- **Found by** a model-run test of the limits.
- **Symptom:** four servers with `memory=256MiB` admitted 29,900 empty tables. After one was killed, the survivors exited with `OutOfMemoryError` at a scrape, and again after each restart.
- **Cause:** the budget charged only ranges. Each table also has an entry on every server, and had nine meters on every server that had ever owned one of its ranges. A scrape built all their text at once.
- **Fix:** tables are charged as part of the [map](route-copy-crashes-all-servers.md). A server keeps plain counters for every table, and registers meters for only one table per MiB of heap. Beyond that number, one table with requests replaces the longest idle one in each window. Creating a table's counters no longer visits all other tables.
- **Options:** charging the meters alone would have left an existing cluster with that many tables crashing. Micrometer's `maximumAllowableTags` never frees the slot of a dropped table. With only the bounded export, the 29,900 tables survived the kill and the scrapes, with at most 115 MiB of heap in the last samples (one run).
- **Cost:** a default server that has owned ranges of over 1,024 tables omits the idle ones from its metrics, and a table's latency histogram restarts when it returns. `status` still covers every table.
- **Test:** `MapMemoryScenarioTest.serverExportsOnlyTheTablesThatFitAndPrefersActiveOnes`.
