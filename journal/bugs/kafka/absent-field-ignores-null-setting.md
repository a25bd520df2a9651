# An absent field gets its default despite `replace.null.with.default=false`

**Found by:** A model-run test of the sink's fixes.

**Symptom:** A record without the optional field `cents` billed its default of 500. With the same setting, release 0.3.0 billed nothing.

**Cause:** `SchemaReader` gave every absent field its default, whereas Kafka's converter treats it as a null.

**Fix:** An explicit setting acts on optional fields as in Kafka's converter.

**Cost:** None.

**Tests:** `StoredValuesTest.explicitNullSettingActsAsInKafkasConverter`.
