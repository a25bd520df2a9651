# Overwritten and deleted columns are not recognized as garbage

**Found by** a model-run test of the storage area, which compared the stored and live sizes of idle tables.

**Symptom.** A table whose puts overwrote one column and added another stayed at 8 times its live size. One whose largest of 41 columns was deleted stayed at 40
times.

**Cause.** `RowSample` counted nothing as overwritten unless both versions started with the same column, took the ratio of cell counts as the ratio of bytes,
and did not add up overwrites of different columns. It also missed a few large rows among many small ones.

**Fix.** Runs also sample cells and rows by hash, weighted by size (`GarbageSampleBuilder`), and count their tombstones exactly. `GarbageEstimate` compares
these samples. It remains an estimate: it can miss a few large cells whose tombstones or short new values are among thousands of others in one run.

**Cost.** Flushes and merges hash every column name. A run grows by 4 to 12 KiB, and its estimate takes 2 to 4 KiB of heap instead of 3. Rows that are
replaced by a delete and a put are merged at an eighth of garbage instead of a quarter. Runs of format version 3 keep the old estimate until they are merged.

**Tests:** `ColumnGarbageScenarioTest`, `GarbageEstimateTest`.
