# SIGTERM on a disk without a free block equals a crash

**Found by** a model-run test of the core area, which filled three servers' disks, stopped them, and started two of them and a new one.

**Symptom.** The exit status was that of a clean stop, but the range stayed closed: the length of its log was unknown without the third server.

**Cause.** `FinalRecordFile.writeRecords` creates a temporary file, which needs a new block.

**Open.** No fix was attempted, for lack of time. The file could be preallocated and overwritten, as `IdentityFile` is.

**Test,** expected to fail: `FullDiskScenarioTest.missingServerBlocksNoRecoveryAfterACleanStopWithoutFreeSpace`.
