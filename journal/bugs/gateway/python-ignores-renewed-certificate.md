# Python ignored a renewed certificate

**Found by:** A model-run test of the connectors, on real processes.

**Symptom:** All calls failed with `UNAUTHENTICATED` when the first certificate expired, although its files had been replaced.

**Cause:** The client read its TLS files only in its constructor.

**Fix:** Each failure makes it read them again. If they have changed and match each other, later attempts use new channels, and a refusal of the old identity is retried.

**Cost:** Three small reads of files for each failed attempt.

**Test:** `test_client_reloads_its_files_after_a_refusal`.
