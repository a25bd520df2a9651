# Refused copies of keyed writes are sent if many expire at once

- **Found by** a model-run test of the limit on keyed copies, on real processes.
- **Symptom:** 2,100 keyed increments end `UNKNOWN`, their keys expire, and the retention is raised. Their copies wait for one slow fetch of the map, and 52 count twice.
- **Cause:** a refused copy expires at once, but a step fails only 2,048 writes. It sent the others, and a server applies a write for 1 s after its expiry.
- **Fix:** a step sends no request while an expired write is pending.
- **Cost:** if over 2,048 writes expire at once, the requests of the others wait until all have failed.
- **Test:** `KeyedCopyScenarioTest.noCopyIsSentIfMoreAreRefusedThanOneStepFails`.
