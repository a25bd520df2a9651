# The recovery of a short log stays with a slow holder

**Found by** a model-run test of the core, which limited one holder to 10 Mbit/s. Reading 7 MB took 6.0 s instead of 0.1 s.

**Cause.** A second holder is asked only for a segment that takes longer than the median one. A log of one segment has no median. The simulator showed this with a slow disk; it has no bandwidth limits.

**Fix.** `LogRead` requests the only segment from another holder after 16 times `lateLogNanos`, or 480 ms. That doubles the work for one segment at most.
A first attempt had been withdrawn, because `PendingWriteScenarioTest.logKeepsPendingRecordsWhileOtherRangesFlush` holds the network's reads to keep a range closed, and the range then opened from a local replica.
That test now fails the local reads too. `PrefixRead` still never asks a second holder.

**Test.** `LogRecoveryTest.leavesASlowHolderOfTheOnlySegment`.
