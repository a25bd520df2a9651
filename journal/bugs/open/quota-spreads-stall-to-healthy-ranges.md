# With a quota, one unreachable server fails writes to healthy ranges

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** at half of the quota, `tryWrite` of a healthy range fails with `BUFFER_FULL` from 2.5 to 7.5 s after the fault.
- **Cause:** `TableBacklog` has one limit for all ranges, and stalled rows count against it for a quarter of `deliveryTimeout`.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: exempt stalled rows at once.
- **Test:** `QuotaBacklogScenarioTest.unreachableServerFailsNoWriteOfAnotherRange`, an expected failure.
