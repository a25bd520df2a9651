# After a purge, the window of a loss omitted most lost writes

**Found by** a model-run test of the operator area, which lost a run of a purged table.

**How it showed.** `accept-loss` showed a window that started at a recent keyed increment, although the run held every row of the range.

**Cause.** A window starts at the newest time of the preceding runs, and a purge puts runs of hashed idempotency keys before older rows.

**Fix.** A run with hashed keys gives no other window a start, and its own has none.

**Test.** `LossWindowsTest.runsOfHashedKeysNeitherHaveNorGiveAStart`.
