# SIGTERM on a disk without a free block equals a crash

**Found by** a model-run test of the core area, which filled three servers' disks, stopped them, and started two of them and a new one.

**Symptom.** The exit status was that of a clean stop, but the range stayed closed: the length of its log was unknown without the third server.

**Cause.** `FinalRecordFile.writeRecords` created a temporary file, which needs a new block.

**Fix.** A server allocates 64 KiB for the file at its start, and a stop overwrites them. The padding needs version 2 of the file; version 1 is still read.

**Cost.** A power loss during the overwrite also loses the records of earlier stops, which then count as crashes. A copy-on-write file system still needs a free block.

**Tests:** `FullDiskScenarioTest.missingServerBlocksNoRecoveryAfterACleanStopWithoutFreeSpace`, `FormatTest`.
