# A Python writer can repeat an unknown write in a re-created table

- **Found by** a model's review of the tables' creation times. The simulator shows it for the bound that the gateway uses.
- **Symptom:** a write that took effect in a dropped table is repeated in its successor, if that was created at cluster version 2, or within about 1.5 s of the first attempt.
- **Cause:** the gateway knows only the attempt's age. Version 2 stores no `created_millis`. That time lags by up to 0.5 s, and the comparison has a margin of 1 s for writes that follow a creation at once.
- **Open:** no fix was built. A retry would have to name its table's ID, which the gateway's protocol lacks.
- **Tests:** `keyHistoryExcludesAnAttemptBeforeACreationAtVersion2` and `keyHistoryExcludesAnAttemptJustBeforeACreation` in `KeyedCopyScenarioTest` are expected to fail.
