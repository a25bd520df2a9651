# A null in a key stopped the task because the other converter lacked a setting

- **Found by** a model-run test of the Kafka sink's fixes. No release had it.
- **Symptom:** the key's converter had `replace.null.with.default=false`, but the task failed and asked for that setting on the value's converter.
- **Cause:** the check of a placeholder considered both converters.
- **Fix:** it considers only that of the placeholder's part, unless the connector has transformations.
- **Test:** `StoredValuesTest.keyWithAFormerlyReplacedNullNeedsAnExplicitSetting`.
