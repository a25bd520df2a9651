# A standby adopted the old time to live of a rolled-back primary

- **Found by** a model-run test of the crossings of features.
- **Symptom:** after a rollback of the primary and a forced promotion, all 100 rows had expired. Revoked grants returned likewise.
- **Cause:** only the servers' pages detected a rollback. The coordinator mirrored every report of the same generation.
- **Fix:** each change of a primary's entry raises its tick, and the standby stores the tick and term of its last mirrored report. If a later report lacks them, or the position of the furthest range, `source_rolled_back` stops the coordinator and the servers.
- **Cost:** three stored fields. A primary of release 0.3.0 sends no terms, so its rollback is detected only while its tick is still below the stored one.
- **Test:** `StandbyMirrorScenarioTest.standbyAdoptsNothingFromARolledBackPrimary` and `rollbackThatOnlyOneRangeRevealsStopsTheMirror`.
