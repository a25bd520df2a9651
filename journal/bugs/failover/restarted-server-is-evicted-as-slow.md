# A server that had just restarted was evicted as slow on a busy machine

- **Found by** the CI job `upgrade`, which failed in two of three full runs, at load averages of about 130 and 55 on 32 cores.
- **Symptom:** a second after its restart, a server's loop was 409 ms late, and it was evicted with `SEVERE_DELAY`. It still had no range when the check's `undrain` timed out after 60 s. No write was lost.
- **Cause:** one step of 167 ms sufficed for an eviction. The quarantine was then tripled for the lost capacity, and doubled because the restart counted as an earlier incident. That makes 60 s before the first range, and 60 s more for the rest.
- **Fix:** [one cost](../../design/failover/eviction-cost.md) decides the eviction, and that delay costs less. A restart no longer lengthens a quarantine for slowness, and the capacity returns 44 s after the delay has ended.
- **Cost:** a server whose loop stays over 0.7 s late, or that hardly runs, is still evicted. The `upgrade` job has not been repeated on starved cores.
- **Test:** `SlowServerTest.restartedServerWithALateLoopIsNotEvictedAndGetsItsShare`.
