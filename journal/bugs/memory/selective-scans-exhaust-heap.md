# Concurrent scans with a selection exhausted the heap

**Found by** a model-run test of the storage area, which started 200 scans for a rare column in a range with six overlapping runs.

**Symptom.** The owner exited with `OutOfMemoryError`, and the clients' retries stopped its successor.

**Cause.** A page reserved only its response. The read buffer of each run grew to between 512 KiB and 4 MiB, and nothing counted it. Read slots time out, so they were no bound.

**Fix.** The runs of a page share one `FetchBudget`. A page, prefetched or not, reserves that budget in the response pool before it starts, with two blocks and a partition for each run that has keys in its interval.

**Cost.** Fewer pages are built at once: by calculation, about 10 to 18 selective ones with the default `memory`. A page over many runs makes smaller reads, and prefetching stops sooner. Throughput was not measured.

**Not counted.** The estimate assumes partitions of 16 KiB, which keys over 256 bytes exceed. A get still reserves nothing for the blocks that it reads.

**Tests.** `ReadProcessorTest` and `ScanMemoryTest`.
