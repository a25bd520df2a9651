# After a put with a future timestamp, runs accumulated until scans exhausted the heap

**Found by** a model-run test of the reports area, which put one cell 20 h ahead into a table with a short time to live, flushed 1,500 times and started 32 scans.

**Symptom.** The range stored 300 MB instead of 7 MB, and two servers exited with `OutOfMemoryError`.

**Cause.** A run cannot be dropped while an older one has a live cell, which it may hide. Runs of different closed windows were never merged, so only expiry bounded their number. Nothing counted a scan's buffers for each run.

**Fix.** `CompactionPolicy.findDeferredExpiryMerge` merges the runs that were written over a time to live ago, from the oldest with a live row on, which removes their expired cells. It is due when the later runs exceed a quarter of the input, or at the maximum fan-in. Scans [reserve their buffers](selective-scans-exhaust-heap.md).

**Cost.** While a future cell lives, expired runs of its range are read once instead of dropped.

**Test.** `DeferredExpiryTest`.
