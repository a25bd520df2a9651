# Concurrent table changes delayed expiry in every table

**Found by** a model-run test of the core.

**How it showed.** With 32 threads changing grants, a get of another table returned a cell 5.7 s after its expiry.

**Cause.** A heartbeat response omitted the expiry time unless its server had confirmed the latest change of every table, which was rarely true.

**Fix.** It has the newest step that was committed before the first change that the server lacks.

**Test.** `LateExpiryScenarioTest.cellExpiresOnTimeDuringOverlappingChangesOfOtherTables`.
