# Rows that were saved after a correction expired if no coordinator had seen it

**Found by** a model-run test of the documented limits, on real processes.

**How it showed.** Clocks that were 40 days behind were corrected while the coordinators were down. After a restart of all nodes, `confirm-time` expired the rows that had been saved since.

**Cause.** Servers stamped cells with the measured time. Only a coordinator stores a rejected step, so the restart took it for an outage.

**Fix.** A server whose wall clock has stepped forward since its last heartbeat delays writes to tables with a time to live. Storing the step on each server would need a new format, and a vote over those values.

**Cost.** One server's wrong step delays its writes to such tables while no coordinator answers. Cells from before the correction, and from the few seconds until a running coordinator stores the step, still age by it.

**Test.** `ClockFaultRetentionScenarioTest.correctionThatNoCoordinatorHasSeenExpiresNoLaterWrite`.
