# A client with only `write` could not import an export

- **Found by** a model-run test of the fix for [revealed column names](write-grant-reveals-column-names.md). No release had this bug.
- **Symptom:** with only `write`, the import of an export and a Python put with a timestamp failed with `REFUSED`. Both work in 0.3.0.
- **Cause:** that fix required `update` for every timestamp in a `RowMutations`, which import and the gateway use for plain puts. Such a put failed with `TIME_UNCONFIRMED` if its column had a disputed cell, and so revealed that cell.
- **Fix:** a put replaces an older cell whether or not that has expired, so it no longer waits for the expiry, and `write` permits it. `CompoundMutation.revealsCells` decides both.
- **Cost:** none.
- **Tests:** `WriteGrantScenarioTest.timestampedPutsOfImportsAndGatewaysNeedOnlyWrite` and `TimeConfirmationScenarioTest.timestampedPutStepReplacesADisputedCell`.
