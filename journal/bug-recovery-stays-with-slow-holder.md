# The recovery of a short log stays with a slow holder

**Found by** a model-run test of the core, which limited one holder to 10 Mbit/s. Reading 7 MB took 6.0 s instead of 0.1 s.

**Cause.** A second holder is asked only for a segment that takes longer than the median one. A log of one segment has no median. The simulator showed this with a slow disk; it has no bandwidth limits.

**Open.** One attempt made `LogRead` request the only segment from another holder after 1 s, which passed this bug's test. It was withdrawn, because
`PendingWriteScenarioTest.logKeepsPendingRecordsWhileOtherRangesFlush` then failed: it holds the network's reads to keep a range closed, and the range opened, probably from a local replica.
That test first needs another way to delay the replay. `PrefixRead` never asks a second holder either.

**Test,** expected to fail: `LogRecoveryTest.leavesASlowHolderOfTheOnlySegment`.
