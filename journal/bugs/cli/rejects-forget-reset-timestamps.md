# Rejected records kept the timestamps that the import had reset

**Found by** a model-run attempt to break the command line's fixes.

**How it showed.** Imported without `--reset-timestamps`, the corrected records expired before the others.

**Cause.** The fix that added timestamps to exports left them in the rejected records.

**Fix.** They are removed there if the import resets them.

**Test.** `DataFidelityTest.rejectedRecordKeepsNoTimestampThatWasReset`.
