# Concurrent reads of large rows restarted until their timeout

**Found by** a model-run test of the core.

**How it showed.** Forty gets of 3 MB needed 19 s on a link of 50 Mbit/s, and all timed out.

**Cause.** While other reads waited for memory, a read ended 2 s after its page was built, even if the page was still being sent.

**Fix.** The idle time restarts while the response is leaving the server. With only that, 33 gets still failed, presumably because the kernel's send buffer held whole pages. A read that replaces an ended one therefore gets the full idle timeout.

**Open.** Each read can still restart once, and 1 of the 40 gets timed out.

**Cost.** A client that vanishes during a restarted read holds its memory for 30 s.

**Test.** `LargeRowTest.renewedReadKeepsItsMemoryWhileOthersWait` and `restartedReadKeepsItsMemoryWhileOthersWait`. `slowClientNeedsNoRestartWhileOthersWait` is expected to fail.
