# When all disks' reads hung, futile moves also stopped puts

**Found by** a model-run attempt to break the fixes of isolation.

**How it showed.** On five servers, 50 s of hung reads caused up to 60 moves and 12,444 failed puts.

**Cause.** A range [moves if its owner cannot read it](hung-reads-block-ranges.md), but no other owner could open it.

**Fix.** An open range stays while as many servers are stalled as a run has replicas.

**Test.** `FailureDetectionTest.unreadableRangesStayWhileAllTheirHoldersMayBeStalled`.
