# An owner that cannot read its runs keeps its ranges

**Found by** a model-run test of the core area, which made an owner's disk reads hang, or cut it off from the holders of a run.

**Symptom.** After 70 s no increment or scan had succeeded, and the range had not moved, although other servers could read the run. With hung reads, `status`
was healthy.

**Cause.** A server's health covered its log and its committed writes, but no reads, and `OpenFailurePolicy` covered only ranges that were not open. Hung disk
reads also occupied all threads of `Pool.READ`, which decodes the reads from other replicas too.

**Fix.**
- Disk reads have their own pool, so hedged reads from other replicas complete.
- A disk operation that has been the oldest for 5 s counts as a stall. The server is evicted, and `status` shows it as stalled until the operation ends.
- An owner reports open ranges whose runs it fails to read although live servers seem to hold them. The coordinator counts them as unavailable, and moves them with
  the back-off of failed opens. The report comes from the file layer, so an error about a row or cell causes none.

**Cost.** Up to 16 more threads, and a heartbeat field. A range that stays counts as unavailable until 20 s after its last failed read. If the live holders fail every
server's reads, the range moves in vain, and refuses puts until it can open.

**Tests:** `ImpairedOwnerScenarioTest`, and `IoSchedulerTest.hungDiskReadsLeaveThreadsForDecoding` and `timeOfTheOldestOperationExcludesItsWaitBehindOthers`.
