# Slow senders' frames made a fast client's large puts time out

**Found by** a model-run test of the fixes for server memory, in which 20 clients each put 10 MB over a link of 1.3 Mbit/s.

**Symptom.** Another client's puts of 10 MB, on a fast link, failed as UNKNOWN after 30 s.

**Cause.** Since [an earlier fix](concurrent-large-puts-reset-connections.md), a frame reserves its whole length. The slow frames held all memory for a minute, while the fast client's connection was paused.

**Fix.** Once a frame has held memory for 5 s while others waited, `LargeFrameQueue` probes the waiting frames one at a time, newest first. Each is read for as long as its rate would complete it in 5 s.
A slower one is paused again, and keeps its bytes and its position. Closing slow senders would fail their puts instead. Charging memory as it arrives would let many frames stall half complete.

**Cost.** Probed frames take up to half of the budget for small frames. A fast client's first large request can wait about 6 s.

**Limit.** A frame is probed once. It waits for a grant if its sender stalls for 0.5 s during the probe, or if the bytes of earlier probes have used up that half.

**Test:** `PartialFrameTest.fastRequestPassesSlowOnesWithoutClosingThem`.
