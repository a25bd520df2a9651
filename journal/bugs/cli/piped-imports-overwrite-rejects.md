# An import from a pipe replaced the rejected records of an earlier one

**Found by:** A model-run test of the operator's tools.

**Symptom:** After two imports in one directory, the first one's rejected record was in no file.

**Cause:** Every pipe's records went to `stdin.rejected.csv`.

**Fix:** Without `--rejects`, an import from a pipe takes the first unused numbered name.

**Cost:** None.

**Tests:** `AmbiguousInputTest.importFromAPipeKeepsTheRejectedRecordsOfAnEarlierOne`.
