# The search for a split key exhausted the heap with long row keys

**Found by** a model-run test of the storage area, which put ascending keys of 4,000 bytes until the range was due to split.

**Symptom.** Each owner in turn exited with `OutOfMemoryError`, also after restarts.

**Cause.** `Run.sampleKeys` loaded up to 32 partitions of each run at once, of 500 KiB each with such keys, and each sample retained its partition. The measurement of inherited runs did the same.

**Fix.** Each load of a partition reserves memory in the pool of merges. `KeySampler` reduces the samples to about 1,024 for a range, and copies their keys.

**Cost.** A server samples about 12 partitions at once with the default `memory`, and may wait for the merge of a large row. The split key comes from fewer samples.

**Test.** `KeySamplingMemoryTest`.
