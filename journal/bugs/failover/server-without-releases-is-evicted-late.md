# A slow server that released no range was evicted late

- **Found by** a review of the tests that the [cost of a delay](../../design/failover/eviction-cost.md) had edited.
- **Symptom:** a server with a delay of 200 ms was evicted after 7.8 s instead of 3.5 s, and one with 800 ms among others of 200 ms after 15.5 s instead of 5.3 s.
- **Cause:** the cost expects the remaining moves to take as long as they have so far, even if none has finished.
- **Fix:** as in 0.3.0, a slow server is evicted after 1.5 s without a release, or after an eviction's stall if that is longer. The time does not count while its CPU pressure is high, or within 10 s of a backlog, because both end by themselves.
- **Cost:** a burst that does not show as CPU pressure can evict a server again. The fix was tested with model servers only, not on machines.
- **Tests:** `SlowServerTest.slowServerLosesItsRanges` and two rows of `HealthPolicyTest` have the limits of 0.3.0 again. `CpuBurstTest` and `CatchUpTest` cover the two exceptions.
