# A large decimal scale stops a tolerant task

**Found by:** A model-run test of the connectors.

**Symptom:** A record of 200 bytes caused an `OutOfMemoryError` at every restart.

**Cause:** Only JSON numbers had a bounded scale, and a schema's scale reached `toPlainString`.

**Fix:** `Notation` bounds the scale of every decimal, and the length of nested JSON.

**Cost:** A decimal with a scale above 1,000 is invalid.

**Tests:** `StoredValuesTest.valueThatWouldChangeIsInvalid`.
