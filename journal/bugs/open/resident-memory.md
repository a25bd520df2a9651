# Servers used far more than 150 MiB beyond `memory`

**Found by:** a model-run test of the storage fixes, which sampled `RssAnon` under load while it killed servers.

**Symptom:** The peaks, in MiB, exceeded what the manual promises. A container with that limit would be killed; none was tested.

| `memory` | Promised | Load | Before | After |
|---|---|---|---|---|
| 256 | 406 | Rows of 1 KB at 80 MiB/s | 456 | 381 |
| 256 | 406 | Rows of 10 MB at 80 MiB/s | 537 | 345 |
| 256 | 406 | 32 clients that append to rows of 16 MB | 1,090 | 496 |
| 480 | 630 | The same | 1,196 | 696 |

**Cause:** Native memory tracking showed that most of the excess had been freed. Once glibc frees a large block, it raises its `mmap` threshold, up to 32 MiB, and
then keeps such blocks in the arena of each thread.

**Fix:** The launchers set `MALLOC_MMAP_THRESHOLD_` to 1 MiB. The memory for arriving requests follows the heap. **Cost:** each larger buffer takes page faults.

**Open:** The last two loads still exceed the promise. The copies of a 16 MB row in requests, logs, replicas and replays do not shrink with `memory`, and took up to
166 MiB of direct memory with the memtables. A lower `MaxDirectMemorySize` would make those allocations fail and stop the node.

**Test:** `LauncherCacheTest.nodeReturnsFreedLargeBuffersToTheKernel`. `NodeConfigTest.heapAndDirectMemoryLimitsFitInTheDocumentedMemory` is still expected to fail.
No deterministic test shows the resident size.
