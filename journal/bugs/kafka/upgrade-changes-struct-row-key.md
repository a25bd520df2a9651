# A key with a null field changes its row in an upgrade

**Found by:** A model-run test of the sink's fixes.

**Symptom:** Release 0.3.0 billed a trip to `{"account":"acme","region":"eu"}`, and the new plugin billed its replay to `{"account":"acme","region":null}`, without an error.

**Cause:** Since [a null stays null](null-field-stored-as-default.md), the JSON of a struct differs, also in a row key or an idempotency key.

**Fix:** Such a key stops the task, whatever its tolerance, until the connector sets `replace.null.with.default`, and the error says which value keeps the former keys.

**Cost:** Those connectors need the setting. If a placeholder names a nested array or map, any null element needs it, because the element's schema is not looked up.

**Tests:** `StoredValuesTest.keyWithAFormerlyReplacedNullNeedsAnExplicitSetting`.
