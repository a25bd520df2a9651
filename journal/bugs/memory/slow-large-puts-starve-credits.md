# Large puts on slow links stopped other clients' writes

**Found by** a model-run attempt to break the fixes of storage and memory.

**How it showed.** Forty clients on links of 10 Mbit/s each put 2.2 MB. Eleven timed out, as did a fast client's batch of small rows.

**Cause.** 3f5fbd49 counted a whole large row in its credit. One such credit filled the limit, and expired before its row arrived, so the server admitted one put a second.

**Fix.** That commit is reverted. `LargeFrameQueue` bounds the memory without it.

**Cost.** 120 concurrent puts of 10 MB send 2.1 GB instead of 1.5.

**Test.** `CreditPoolTest.largeBacklogsDoNotWaitForEachOthersCredits`. The tester's script failed before the revert, and passes after it.
