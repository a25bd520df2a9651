# A map's keys are stored as Java's text

**Found by:** A model-run test of the connectors.

**Symptom:** Two timestamp keys of one second became one entry, and a bytes key became `[B@2a45dac`.

**Cause:** Names came from `String.valueOf`.

**Fix:** `Notation` converts a key like a value, and rejects two equal names. In a row key or an idempotency key such a map is invalid, because its corrected text would count a replay twice.

**Cost:** A replay of such a record across the upgrade fails with `KEY_CONFLICT`.

**Tests:** `StoredValuesTest.distinctValuesGiveDistinctBytesAndEqualOnesTheSame`.
