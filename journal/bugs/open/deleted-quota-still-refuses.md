# A client enforces a deleted quota

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** a minute after the deletion, `tryWrite` still refuses 474 of 500 rows.
- **Cause:** the client refuses rows by its cached map, and fetches no map while its requests succeed.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: let write replies name the version of the last table change, and refresh on that.
- **Test:** `QuotaBacklogScenarioTest.clientForgetsADeletedQuota`, an expected failure.
