# A server whose event loop is 400 ms late sheds load instead of being evicted

- **Found by** a review of the tests that the [cost of a delay](../../design/failover/eviction-cost.md) had edited. The test's starved server had been given 90% of CPU pressure.
- **Symptom:** without CPU pressure, the server starts to shed load after 2 s. Release 0.3.0 evicted it after 0.7 s.
- **Cause:** its cost of staying is 0.64 square seconds, and that of an eviction is 1.
- **Open:** counting the longest step instead of half of it would evict it, but [also cold servers after a restart](../../design/failover/eviction-cost.md#what-failed).
- **Test:** `HealthPolicyTest.serverWithALateLoopIsEvictedPromptly`, an expected failure.
