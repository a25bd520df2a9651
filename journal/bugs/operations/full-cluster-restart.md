# A restart in a full cluster makes ranges unreadable

**Found by** model-run tests of the log and operator areas, which restarted servers with full disks.

**Symptom.** Reads worked before the restart. Afterwards they timed out with "is opening" until space was freed, and `status` named no cause.

**Cause.** `RangeOpener` served no read before the recovery's flush. `LocalDisk.tryAllocateRunBytes` refused that flush below half of the reserve, and nothing
reserves space for unflushed records. A crash or an eviction took the same path.

**Fix.** A recovery's flush may use seven eighths of the reserve. No reserve is always enough, so in a full cluster a replayed memtable also serves reads
while its flush is retried. It then counts against the memory for memtables instead of that for replays, and the range accepts no pending record.
Writes to any range that is not open, a closing one too, now fail at once in a full cluster.

A read must not reveal a group that the next recovery could miss, nor miss one that it could find. `UnflushedReplayPolicy` therefore requires that each log ends at
the committed LSN and at the fence in metadata. That holds about a second after a log's last record. The owner's log must be in the range's chain, so
logs that were fenced without a group no longer use up the chain's length.

**Limit.** Reads still wait for the flush if the owner stopped within about a second of its last record, if the range has pending records, or if the replayed
memtables exceed their memory. `status` counts a range as unavailable until it has been flushed.

**Tests:** `FullDiskScenarioTest.rangeIsReadableAfterARestartOfAFullCluster` and `unflushedWritesAreReadableAfterRestartsWithoutSpaceForTheirFlush`, `RangeOpenerTest`.
`rangeIsReadableAfterACrashThatFollowsAWriteAtOnce` shows the limit, and is expected to fail.
