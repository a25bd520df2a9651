# Writes behind a filter condition bypassed the buffer's limit

**Found by:** A model-run test of the HBase adapter's fixes, on real processes.

**Symptom:** Unthrottled asynchronous writes with a few filter conditions had 576 MiB pending.

**Cause:** `RowSequencer`, which fixed bug-filter-condition-reordered.md, queued writes outside the client without a limit. So did `ReadLimiter` for
gets.

**Fix:** `ActionBacklog` counts both. Above 16 MiB, a call blocks before its next action, at most until its deadline.

**Cost:** 16 MiB of writes that wait for an unreachable range block the connection's other writes, like a full buffer.

**Test:** `TableCallTest.delayedWritesAboveTheLimitBlockLaterCalls`.
