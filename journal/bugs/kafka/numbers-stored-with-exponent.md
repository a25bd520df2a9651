# Fractions are stored with an exponent

**Found by:** A model-run test of the public interfaces.

**Symptom:** `0.0004` was stored as `4.0E-4`.

**Cause:** Doubles had Java's notation.

**Fix:** Cells have plain notation. Row keys and idempotency keys keep the former one, for the [reason](../../design/interfaces/kafka-sink.md#values-across-an-upgrade) in the design.

**Cost:** A replay of such a record across the upgrade fails with `KEY_CONFLICT`.

**Tests:** `StoredValuesTest.numberIsExactAndPlainAlsoAfterATransformation` and `keysKeepTheirNotation`.
