# An idle server keeps its share of a changed quota

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** after a quota is raised, or deleted and set again, all writes to the other servers time out.
- **Cause:** the change removes the idle server's throttle, so it reports no demand, and `QuotaAllocator` keeps its claim until its log closes.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: let each heartbeat replace all claims of its log.
- **Test:** `QuotaBacklogScenarioTest.idleServerReturnsItsShareOfAChangedQuota`, an expected failure.
