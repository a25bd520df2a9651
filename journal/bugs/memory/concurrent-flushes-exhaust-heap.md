# Flushing eight rows of 15 MiB exhausted the heap

**Found by** a model-run test of the storage area, which flushed large rows in several ranges.

**Symptom.** The owner exited with `OutOfMemoryError` with the default `memory`.

**Cause.** Flushes were limited only by count, and each held several copies of its row.

**Fix.** `RunWriteJob` reserves the memory of each large row before it reads it. Merges had the same mistake. They get a separate pool, because they are paced.

**Cost.** Rows of several MiB are flushed one at a time, and so are merges of cells of that size.

**Test.** `MinimumMemoryWriteTest` and `LargeRowFlushTest`.
