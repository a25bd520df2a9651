# A task commits nothing after its table was replaced

**Found by:** A model-run review of the manual's limits.

**Symptom:** With `await.standby`, tasks wrote on without a commit after the former primary had taken over again.

**Cause:** The wait failed with `TABLE_NOT_FOUND` for ever, and the task only logged that.

**Fix:** The task stops, and its error asks for the restart that rewinds it.

**Cost:** The task stops also if a written table is dropped.

**Tests:** `StandbyOffsetsTest.failsIfAWrittenTableWasReplaced`.
