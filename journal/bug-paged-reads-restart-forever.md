# Concurrent reads of large rows restarted until their timeout

**Found by** a model-run test of the core.

**How it showed.** Forty gets of 3 MB needed 19 s on a link of 50 Mbit/s, and all timed out.

**Cause.** While other reads waited for memory, a read ended 2 s after its page was built, even if the page was still being sent.

**Fix.** The idle time restarts while the response is leaving the server.

**Cost.** A slow reader holds its memory for longer. Bytes in the kernel's send buffer still count as received.

**Test.** `LargeRowTest.renewedReadKeepsItsMemoryWhileOthersWait`, of the store only.
