# `ReadOptions` kept its caller's arrays

- **Found by** a model-run test of the core, from reading.
- **Symptom:** modifying a column's array after `withColumns`, `withColumnRange` or `withoutRowsWhere` changed the options, although they are documented as immutable. A scanner encodes them for each page, so its later pages would select other cells.
- **Cause:** the arrays were not copied.
- **Fix:** they are.
- **Test:** `ReadOptionsTest`.
