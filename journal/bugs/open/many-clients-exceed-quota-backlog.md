# With hundreds of clients, writes under a quota time out

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** half of the blocking writes of 300 clients time out.
- **Cause:** until a server reports a shortage, each client may buffer 0.25 s of the whole quota.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: start each backlog from a few rows, and let it grow with the client's own progress.
- **Test:** `QuotaBacklogScenarioTest.manyClientsBlockInsteadOfTimingOut`, an expected failure.
