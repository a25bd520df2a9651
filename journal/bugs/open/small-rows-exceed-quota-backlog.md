# Under a quota of rows, small rows after large ones time out

- **Found by** a model-run test of the transport and quotas.
- **Symptom:** about 4,000 of 10,000 small rows time out.
- **Cause:** `TableBacklog` derives its limit from the bytes that were saved, although the quota counts rows.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: count in the quota's unit.
- **Test:** `QuotaBacklogScenarioTest.smallRowsAfterLargeOnesBlockInsteadOfTimingOut`, an expected failure.
