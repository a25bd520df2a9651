# A server's stop beside a disk with 0 free bytes blocks all reads

**Found by** a model-run test of the core. Another program kept one of four disks at 0 free bytes, its server restarted, and a second server then stopped under puts.

**Symptom.** Reads of all ranges timed out until that server returned. The writes in flight ended as `UNKNOWN`, and each log failed through about 100 segments per second.

**Cause.** A group that was admitted before the eviction needs its third replica on the full disk, whose new segments are empty files. A read waits for all appended groups.
`SparePool` also counted each failed segment as demand, and so grew fivefold.

**Fix, in part.** A full cluster has no demand for spares. In the simulator, 5 s use about 190 segments instead of 730. The retry interval stays at 100 ms: with a longer one, a log that
resumes later than the others could be evicted for its stall.

**Open.** Reads still wait. Two designs were considered, and neither was implemented. A read that skips the group could return a write that is later lost, because the memtable already has it.
Keeping pre-written files on a full disk helps only until idle spares have taken them, and takes space from recoveries.

**Tests.** In `ExhaustedDiskScenarioTest`: `failedSegmentsDoNotEnlargeTheSparePoolOfAFullCluster` and `blockedWriteIsSavedOnceSpaceIsFreed`. `readsContinueAfterACrashMakesTheClusterFull` is expected to fail.
