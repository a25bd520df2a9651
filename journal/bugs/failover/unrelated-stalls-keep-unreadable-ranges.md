# Any three stalled servers kept an unreadable range on its owner

**Found by** a model-run test of the core, from reading [an earlier fix](hung-reads-moves-stop-puts.md).

**Symptom.** In the simulator, an owner kept ranges that it could not read, although their runs' holders were healthy.

**Cause.** `OpenFailurePolicy` counted all stalled servers. One without ranges is never evicted, so that could last indefinitely.

**Fix.** A range stays only while one of its runs has too few holders that are responsive and not stalled.

**Test.** `FailureDetectionTest.unreadableRangesMoveWhileOnlyOtherServersAreStalled`. The fix went too far for [holders whose reads fail](hung-and-failing-reads-stop-puts.md).
