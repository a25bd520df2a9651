# Small appends retain whole cells as changes

- **Found by** a model-run test of the limits.
- **Symptom:** 240 KB of appends to cells of 200 KB retain 370 MB, and fill the cluster.
- **Cause:** an append stores a suffix only if its cell is in the active memtable, and the change records the same version.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: record only the suffix, which probably needs a new redo format.
- **Test:** `StreamIsolationScenarioTest.smallAppendsRetainAboutTheirOwnSize`, an expected failure.
