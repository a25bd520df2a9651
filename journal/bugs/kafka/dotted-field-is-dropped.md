# A listed field with a dot in its name is dropped

**Found by:** A model-run test of the public interfaces.

**Symptom:** With `columns=gps.lat`, a flattened record was committed without that column.

**Cause:** Every dot was a separator, and a put omits a column without a value.

**Fix:** The lookup tries each dot as a separator and as a part of a name. A record with two matches is invalid.

**Cost:** More lookups for a nested path.

**Tests:** `StoredValuesTest.dotIsASeparatorOrAPartOfAName`.
