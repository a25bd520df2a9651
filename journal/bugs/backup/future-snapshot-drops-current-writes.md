# A table from a future snapshot dropped current events and timestamped puts

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** After `--allow-future-snapshot` with a lead of two days, a new event got `KEY_EXPIRED`, which workers ignore. A put with the current time succeeded without effect, and `status` was healthy.

**Cause.** The snapshot's time is the table's present, both for key cutoffs and for new cells.

**Fix.** Until the cluster reaches that time, both fail with `TIME_UNCONFIRMED`, and `status` names the table.

**Cost.** The table refuses every put with an earlier timestamp for that long, even one that would have had its effect.

**Test.** `RestoreBeforeSnapshotTimeScenarioTest.currentTimesAreRefusedInsteadOfDropped`.
