# The restore of a damaged snapshot reported success

**Found by** a model-run test of the failures that the journal records.

**How it showed.** After `accept-loss`, `snapshot restore` exited with 0 and gave 50 of 100 rows.

**Cause.** It was deliberately allowed, because the rest may be the only copy, but nothing told the operator.

**Fix.** The coordinator refuses it without `--allow-damaged`.

**Test.** `BackupScenarioTest.damagedSnapshotIsRestoredOnlyWithConfirmation`.
