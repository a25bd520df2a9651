# Import refused a complete export that another JSON library had rewritten

**Found by:** A model-run test of the fix for [incomplete exports](import-accepts-incomplete-export.md), which caused it.

**Symptom:** With `&` written as `\u0026`, as Go and Gson do, import reported 2 of 4 exported records.

**Cause:** The count read `_rowshard` with a regular expression, which neither decoded escapes nor skipped a later field with that prefix.

**Fix:** Such a line is parsed.

**Test:** `TruncatedExportTest.rewrittenJsonExportIsComplete`.
