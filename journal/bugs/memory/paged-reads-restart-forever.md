# Concurrent reads of large rows restarted until their timeout

**Found by** a model-run test of the core.

**How it showed.** Forty gets of 3 MB needed 19 s on a link of 50 Mbit/s, and all timed out.

**Cause.** While other reads waited for memory, a read ended 2 s after its page was built, even if the page was still being sent.

**Fix.** The idle time restarts while the response is leaving the server. With only that, 33 gets still failed, presumably because the kernel's send buffer held whole pages.

Giving a restarted read the full idle timeout (22c582c1) was reverted: `ModelTest` abandons the reads that a crash restarts, and one then held all read memory for 30 s.
A server cannot tell a slow client from a vanished one, so no timeout serves both. An idle read for whose memory others wait is now *suspended*. It frees its buffers,
keeps its snapshot and its next column for 30 s, and reserves memory again for its next page.

**Cost.** Suspended reads have a pool of 1/240 of `memory`, and pin their runs. A resumed read fetches its buffers again.

**Remaining risk.** A read still restarts if that pool is full, if a memtable with a large part of its row is flushed while it is suspended, or if the row is in a run of format version 1.

**A second cause.** A read was not suspended while its page was being sent. With `memory=256MiB`, 20 readers of a 6 MB row with 600 cells that shared 20 Mbit/s made a fast client's gets of that row time out.
`LargeRowTest.fastClientReadsWithinItsTimeoutWhileASlowOneReceivesAPage` showed the presumed cause. Such a read is now suspended 6 s after its page was built, if others wait. The real run was not repeated.

**Tests.** `ModelTest.matchesReferenceModelWithSuspendedReads`, and in `LargeRowTest`: `renewedReadKeepsItsMemoryWhileOthersWait`, `slowClientNeedsNoRestartWhileOthersWait`,
`suspendedReadKeepsItsSnapshotAcrossARefusalAndACompaction` and `suspendedReadUsesAMemtableOnlyUntilItsFlush`.
