# Two puts of 10 MB to one row stopped a server with the least memory

**Found by** a model-run test of the stress area, which confirmed a documented limit.

**Symptom.** With `memory=256MiB`, the owner exited with `OutOfMemoryError`.

**Cause.** A flush held a whole row in at least three copies, in a heap of 128 MiB.

**Fix.** `ChainFragmentSource` merges a large row from the memtable a few columns at a time, and skips overwritten cells. The least heap is 192 MiB, for the copies of one mutation.

**Test.** `MinimumMemoryWriteTest`.
