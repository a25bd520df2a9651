# Cells of a snapshot from an unconfirmed gap outlived their time to live

**Found by** a model-run test of the operator's tools, on real processes.

**How it showed.** A table without a time to live was captured after an outage of three hours, before `confirm-time`. Its restored copy returned those cells under a time to live of one hour.

**Cause.** The snapshot's pause started at the lagging expiry time, so it included the outage.

**Fix.** `confirm-time` turns that part into a pause for keys only, in each complete snapshot of the gap. Refusing such snapshots would have prevented a backup just before an irreversible confirmation.

**Open.** A backup that was copied before the confirmation, a snapshot that was incomplete at it, and one that another outage followed keep the whole pause. Their cells expire late, and never early.

**Test.** `ClockFaultRetentionScenarioTest.snapshotFromAGapIncludesTheConfirmedOutageInTheAgeOfCells`.
