# A null field is stored as its schema's default

**Found by:** A model-run test of the public interfaces.

**Symptom:** A null `cents` billed 500.

**Cause:** Kafka's converter replaces a null by the default. With that option off, it also refuses an absent required field that has a default.

**Fix:** `SchemaReader` builds the value from the exact parse, and tells a null from an absent field. It also rejects what the former check missed: a field that the schema of its record lacks, a repeated map key, and a truncated default.

**Cost:** None.

**Tests:** `StoredValuesTest.onlyAnAbsentFieldGetsItsDefault`, `valueThatWouldChangeIsInvalid` and `validValueIsTheSameAsFromKafkasConverter`.
