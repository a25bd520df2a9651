# After a restart with clocks ahead was corrected, ranges refused writes

**Found by** a model-run test of the known limits, from the manual.

**How it showed.** All nodes restarted 40 days ahead, a client wrote, and the clocks were corrected a minute later. Every write to that range then failed as "too old for duplicate detection".

**Cause.** The client's session expired by the wrong time, and raised the range's floor to its deadline. Lowering a floor could apply a mutation twice.

**Fix.** Sessions expire by the time that [limits the expiry of cells](../time/clock-jump-failover.md), so they are kept, and the floor stays. A kept session only detects more duplicates.
A second time for deadlines, which never goes back, was rejected: limits on timestamps and the idleness of ranges are also compared with deadlines.

**Cost.** After a true outage of over 15 minutes, sessions of clients that did not close stay until expiry has caught up, in at most an eighth of the session memory.
After a correction, they stay until the wrong time.

**Open.**
- Beyond that eighth, and in a range that may merge, sessions expire by the cluster time as before. An error of up to 15 minutes is trusted, so it can block writes for that long.

Timestamps also stayed at the wrong time. They now [follow the correction](../../design/storage/cell-timestamps.md#after-a-correction-of-the-clocks).

**Tests.** `ClockStepScenarioTest.rangeAcceptsWritesAfterARestartWithAllClocksAheadIsCorrected` and `nextOwnerAcceptsWritesAndNoDelayedCopyAfterTheCorrection`.
