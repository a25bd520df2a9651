# After a restart with clocks ahead was corrected, ranges refused writes

**Found by** a model-run test of the known limits, from the manual.

**How it showed.** All nodes restarted 40 days ahead, a client wrote, and the clocks were corrected a minute later. Every write to that range then failed as "too old for duplicate detection".

**Cause.** The client's session expired by the wrong time, and raised the range's floor to its deadline. Lowering a floor could apply a mutation twice.

**Fix.** Sessions expire by the time that [limits the expiry of cells](clock-jump-failover.md), so they are kept, and the floor stays. A kept session only detects more duplicates.
A second time for deadlines, which never goes back, was rejected: limits on timestamps and the idleness of ranges are also compared with deadlines.

**Narrower variants.** The first fix still expired sessions by the cluster time in a range that may merge and beyond an eighth of the session memory, and it trusted a gap of up to 15 minutes.
A second model-run test of the limits showed the first and the last on real processes. The first two exceptions are deleted. The last [is open](../open/accepted-gap-blocks-writes.md).
Accepting a first attempt below the floor was rejected, because it can arrive after its own retry was applied.

**Cost.** Sessions of clients that did not close stay longer by the gap, and merges wait for them. After a correction, they stay until the wrong time.

**Remaining.** Clocks that were ahead without such a gap, as from a cluster's creation, still block writes for the length of their correction.

Timestamps also stayed at the wrong time. They now [follow the correction](../../design/storage/cell-timestamps.md#after-a-correction-of-the-clocks).

**Tests.** `ClockStepScenarioTest.rangeAcceptsWritesAfterARestartWithAllClocksAheadIsCorrected` and `nextOwnerAcceptsWritesAndNoDelayedCopyAfterTheCorrection`, and `ClockFaultRetentionScenarioTest.mergeableRangeAcceptsWritesAfterAGapIsCorrected`.
