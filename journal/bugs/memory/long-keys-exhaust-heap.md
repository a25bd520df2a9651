# Long row keys exhausted the heap

**Found by** a model-run test of the storage area, which loaded rows with keys of 4,000 bytes.

**Symptom.** With `memory=512MiB`, the owner and then a successor exited with `OutOfMemoryError`.

**Cause.** The memtable limit assumed direct memory, but keys and indexes are on the heap.

**Fix.** They may take a fifth of that limit. Flushes start, and writes wait, by whichever part is fuller.

**Cost.** Rows whose key and index entry exceed a fifth of their size are flushed sooner, in smaller runs.

**Test.** `MemoryLimitScenarioTest.longKeysAreFlushedBeforeTheyExceedTheirShareOfTheHeap`.
