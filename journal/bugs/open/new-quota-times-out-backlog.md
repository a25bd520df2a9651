# A new quota makes buffered rows time out

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** setting 300 rows/s during a bulk load fails about 20,500 rows.
- **Cause:** the buffer holds 100 s of the quota, which the servers enforce at once.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: lower the rate over one `deliveryTimeout`.
- **Test:** `QuotaBacklogScenarioTest.newQuotaFailsNoBufferedWrite`, an expected failure.
