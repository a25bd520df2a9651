# A merge absorbs a lost run, and makes a healthy neighbor unreadable

**Found by** a model-run review of [range-merges.md](../../design/operations/range-merges.md). It was reproduced in the simulator only.

**Symptom.** All replicas of one run were deleted while the cluster was down. After the restart its idle range merged, and a get of the neighbor's row failed
with "no replica of run".

**Cause.** An owner first checks replicas about 2 s after an open, and `RangeMerger.isMergeable` treated unchecked ones as intact. A manifest has no key bounds
for a run, so every read of the merged range needs it.

**Fix.** A merge starts only once enough holders have confirmed each run of both ranges (`RunFiles.isConfirmedReadable`). A holder's restart discards its answers.

**Cost.** A merge can start one load window, 5 s, later. A loss that no holder has noticed yet can still be absorbed, like one just after the merge.

**Test:** `RangeIsolationScenarioTest.runThatIsLostDuringARestartDoesNotMakeTheNeighborUnreadable`.
