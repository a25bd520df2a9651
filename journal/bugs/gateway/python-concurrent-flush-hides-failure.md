# A Python flush returned normally for a failed write

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** Two threads each wrote a row and flushed one writer. One got both failures, and the other none.

**Cause:** The first flush that woke took all of the writer's failures, including those of later writes.

**Fix:** The writes between the starts of two flushes form a group. A flush reports each earlier group that no finished flush had reported when it began.

**Cost:** Concurrent flushes can report the same failure.

**Test:** `test_concurrent_flushes_report_every_earlier_failure`.
