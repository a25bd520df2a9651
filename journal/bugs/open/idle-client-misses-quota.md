# A connected client does not learn of a new quota

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** its next batch is buffered at once, and half of it times out.
- **Cause:** it fetches no map while its requests succeed, so it has no `TableBacklog`.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: let write replies name the version of the last table change, and refresh on that.
- **Test:** `QuotaBacklogScenarioTest.connectedClientLearnsOfANewQuota`, an expected failure.
