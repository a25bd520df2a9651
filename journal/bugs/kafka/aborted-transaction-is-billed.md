# The sink applies the records of aborted transactions

**Found by:** A model-run test of the connectors.

**Symptom:** A trip of 250 cents that was aborted and sent again billed 500.

**Cause:** Connect's consumers default to `read_uncommitted`, and a task can neither read nor change that.

**Fix:** With `exactly.once`, a connector must set `consumer.override.isolation.level=read_committed`. The task checks it too, because stored tasks start even if their connector fails.

**Cost:** Existing connectors need the setting. An open transaction delays its partition.

**Tests:** `StoredValuesTest.exactlyOnceNeedsReadCommitted`, `ConnectIT.invalidSettingIsRefusedAtCreation`.
