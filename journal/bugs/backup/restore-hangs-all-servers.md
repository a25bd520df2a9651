# Restoring many ranges hung every server

**Found by** a model-run test of the backup area, which restored a table of 12,000 ranges.

**Symptom.** No server answered, also after a restart. The event loop waited for a thread that waited for direct memory.

**Cause.** Each restored range flushes a checkpoint of its own. These flushes needed no permit, and each held a buffer of 512 KiB.

**Fix.** They take a replay permit. The flushes of closing ranges, which had no limit either, now have one.

**Test.** `RangeOpenerTest.restoredRangesAreFlushedAFewAtATime` and `FlusherTest.closingRangesAreFlushedAFewAtATime`.
