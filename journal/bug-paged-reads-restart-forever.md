# Concurrent reads of large rows restarted until their timeout

**Found by** a model-run test of the core.

**How it showed.** Forty gets of 3 MB needed 19 s on a link of 50 Mbit/s, and all timed out.

**Cause.** While other reads waited for memory, a read ended 2 s after its page was built, even if the page was still being sent.

**Fix.** The idle time restarts while the response is leaving the server. With only that, 33 gets still failed, presumably because the kernel's send buffer held whole pages.

**Open.** Giving a restarted read the full idle timeout let 39 or 40 gets finish (22c582c1). It was reverted, because `ModelTest` then found a read refused for memory that an idle one held.

**Cost.** A slow reader holds its memory for longer.

**Test.** `LargeRowTest.renewedReadKeepsItsMemoryWhileOthersWait`. `slowClientNeedsNoRestartWhileOthersWait` is expected to fail.
