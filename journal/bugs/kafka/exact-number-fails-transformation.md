# A number of 17 digits fails in a transformation

**Found by:** A model-run test of the public interfaces.

**Symptom:** `Flatten` stopped the task at `59.899999999999999`.

**Cause:** Without a schema, Connect's data model has no `BigDecimal`.

**Fix:** The converter yields a string, which `NumberText` recognizes by its identity, so that nested JSON does not quote it. A list around the number would pass `Flatten`, but not `Cast`.

**Cost:** A weak reference for each such number.

**Tests:** `StoredValuesTest.numberIsExactAndPlainAlsoAfterATransformation`.
