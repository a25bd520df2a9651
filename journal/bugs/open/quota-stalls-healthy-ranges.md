# With a quota, one unreachable server blocks the writer of all ranges

- **Found by** a model-run test of the promises.
- **Symptom:** with a `deliveryTimeout` of 120 s, `write` blocks for 15 s, although the load is half of the quota.
- **Cause:** stalled rows count against `TableBacklog` for a quarter of `deliveryTimeout`.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: exempt stalled rows at once.
- **Test:** `QuotaBacklogScenarioTest.unreachableServerBlocksNoWriterBelowItsQuota`, an expected failure.
