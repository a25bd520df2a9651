# Concurrent large puts make a server reset its connections

**Found by:** A model-run test of the stress area, in which 120 clients each put 10 MB over 1 Gbit/s.

**Symptom:** About half of the puts time out. The clients send 11 GB and reconnect over 1,000 times.

**Cause:** A credit counts only the client's share, but the client sends a whole mutation. The incomplete frames exceed their budget, and `FrameReader` closes connections
that are still sending.

**Fix:** None; the bug is open. Counting the mutation in its credit is not sufficient by the code: credits expire after 1 s, their limit can exceed the frame budget, and
writes within the window need none. The reader must pause connections instead, which also needs keep-alives for them, the eviction of silent ones and priority for small
frames.

**Test:** `PartialFrameTest.concurrentLargeRequestsKeepTheirConnections`, expected to fail.
