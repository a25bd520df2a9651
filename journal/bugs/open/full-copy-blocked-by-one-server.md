# One unreachable server stops a full copy of all ranges

- **Found by** a model-run test of change streams.
- **Symptom:** under a third of the reachable ranges are delivered, and the delay reason is empty for 30 s.
- **Cause:** `ChangeFetcher` has eight copy slots for all servers, and the unreachable spans keep them.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: use the per-server limits of ordinary reads.
- **Test:** `StreamIsolationScenarioTest.fullCopyDeliversTheReachableRanges`, an expected failure.
