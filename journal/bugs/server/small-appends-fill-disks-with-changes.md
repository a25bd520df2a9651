# Small appends retained whole cells as changes

- **Found by** a model-run test of the limits.
- **Symptom:** 240 KB of appends to cells of 200 KB retain 370 MB, and fill the cluster.
- **Cause:** an append stores a suffix only if its cell is in the active memtable, and the change records the same version.
- **Fix:** the memtable and the redo record still get the whole value, but the change gets only the suffix. Readers of 0.3.0 already handle suffixes, so no format changes.
  A replay does not know the base's length, so a failover records the whole values of at most the unflushed appends. Logging only the suffix would make every replay read runs.
- **Cost:** a standby loads the base of such an append from its own runs, instead of receiving it.
- **Test:** `StreamIsolationScenarioTest.smallAppendsRetainAboutTheirOwnSize`.
