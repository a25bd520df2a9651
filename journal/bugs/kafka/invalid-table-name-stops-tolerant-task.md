# A table name that no table can have stops a tolerant task

- **Found by** a model-run test of premature records, on real processes. No release has it.
- **Symptom:** a record names an empty table, or one with 300 characters or a newline. The task stops despite `errors.tolerance=all`, and asks for the table's creation.
- **Cause:** `FailurePolicy.isPremature` held for every `TABLE_NOT_FOUND`.
- **Fix:** it holds only for a name that the coordinator accepts.
- **Test:** `WriteSchedulerTest.recordWithAnInvalidTableNameIsSkipped`.
