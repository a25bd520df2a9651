# A failover of many ranges hung the other servers

**Found by** a model-run test of the stress area, which killed one of four servers with 200,000 ranges.

**Symptom.** No put to any range was saved for a minute.

**Cause.** For each range that it opened, `RangeHost` visited all ranges, only to log that all are open.

**Fix.** The opens of one commit share one such check. `PrioritySemaphore` and `Flusher` also visited all their ranges for each one, and now keep them sorted.

**Test.** `ManyRangesFailoverScenarioTest` and `PrioritySemaphoreTest`.
