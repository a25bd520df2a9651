# Scans of another table stop a stream's reader

- **Found by** a model-run test of change streams.
- **Symptom:** the watermark stands still for 9 to 29 s, while gets continue.
- **Cause:** `ChangeService` refuses a request unless much of the response pool is free, whereas scans queue for it.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: queue reads of changes like other reads.
- **Test:** `StreamIsolationScenarioTest.scansOfAnotherTableDoNotStopAReader`, an expected failure.
