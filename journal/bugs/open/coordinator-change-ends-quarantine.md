# A change of the active coordinator ends a quarantine

- **Found by** a model-run test of the documented faults.
- **Symptom:** about 9 s after the change, the balancer moved healthy ranges to a server that could not open them, and a scan waited 5 s. That happened in 5 of 8 runs.
- **Cause:** a quarantine exists only in the active coordinator's memory, and failing reads only prolong one.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: store the quarantine with the server's registration.
- **Test:** `UnnoticedServerFaultScenarioTest.quarantineOutlastsAChangeOfTheActiveCoordinator`, an expected failure.
