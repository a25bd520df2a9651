# Concurrent large puts made a server reset its connections

**Found by:** A model-run test of the stress area, in which 120 clients each put 10 MB over 1 Gbit/s.

**Symptom:** Up to half of the puts timed out. The clients sent 9 to 11 GB and reconnected over 1,000 times.

**Cause:** A credit counts only the client's share, but the client sends a whole mutation. The incomplete frames exceeded their budget, and `FrameReader` closed
connections that were still sending.

**Fix:** A frame above 16 KiB reserves its whole length in `LargeFrameQueue`. Without memory its connection is paused, and gets keep-alives. A frame takes at most half
of the free memory, so small frames pass large ones, and the oldest waiting frame may exceed the capacity, so none starves. Counting the mutation in its credit would not
suffice: credits expire after 1 s, and writes within the window need none.

**Cost:** While frames wait, a sender that stops within a frame keeps its memory for 5 s, and a slow one until its frame is complete. Fast senders [pass it](slow-frames-block-fast-client.md).

**Test:** `PartialFrameTest.concurrentLargeRequestsKeepTheirConnections`, `pausedRequestGetsKeepAlivesAndResumesWhenIdleSendersAreClosed` and `LargeFrameQueueTest`.
