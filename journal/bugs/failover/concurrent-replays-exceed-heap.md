# Six unflushed rows of 10 MB stopped a server at every start

**Found by** a model-run test of the log area, which restarted a server with `memory=512MiB`.

**Symptom.** The server exited with `OutOfMemoryError` a second after each start.

**Cause.** No pool counted the copies that the reads, replays and flushes of 32 ranges made at once.

**Fix.** The flushes reserve their large rows, and the replay pool leaves heap for the replay's copies. Pages are scanned and decompressed off the heap, and decoded one at a time.
The cache of recovered segments follows `memory`.

**Test.** `MinimumMemoryWriteTest`.
