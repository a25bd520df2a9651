# Cells outlive their time to live while the clocks are set back

**Found by** a model's review of the stated limits, and shown in the simulator.

**How it shows.** All clocks are set back. A cell from before that stays readable past its time to live, until the clocks return or have made up the setback. Cells from the setback expire late by up to its size.

**Cause.** The expiry time follows the clocks, and never decreases. Timestamps may not be below it, so they stand still too, and a cell does not record when in that period it was written.

**Why it is open.** Advancing the expiry time by the measured time was considered, and not built. A setback looks like the correction of fast clocks, after which expiry and all timestamps would stay ahead for good.
A fix needs an expiry timestamp in each cell that is independent of its visible one. The [return of the clocks](../time/setback-ends-while-all-nodes-are-down.md) now expires the earlier cells at once.

**Test.** `ClockFaultRetentionScenarioTest.cellExpiresDuringASetback` is expected to fail.
