# A restart of the servers exhausted the coordinator's heap

**Found by:** a model-run test of the coordinator area, which restarted three servers with 6,700 ranges and bounds of 4,000 bytes.

**Symptom:** The active coordinator ended with `OutOfMemoryError`, although it had admitted that metadata.

**Cause:** A heap dump had only about 215 MiB of live objects in a heap of 384 MiB. `RouteIndex` kept all keys in one array of 42 MiB, and was growing its copy
by half at a time. G1 does not move such arrays, nor ZooKeeper's cached transactions, so no contiguous space was left.

**Fix:** The keys are stored in blocks of 64 rows without unused capacity, on servers too. The cache of map pages is limited to 3% of the heap.

**Test:** `ClusterMapHeapTest`.
