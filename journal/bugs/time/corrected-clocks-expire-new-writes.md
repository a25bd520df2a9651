# Accepting a step of all clocks expired new cells and keys

**Found by** a model-run attempt to break the fixes of time, which started all nodes 10 minutes behind, corrected the clocks, wrote, and restarted all nodes as `status` advises.

**Symptom.** A row with a time to live of 8 minutes was gone after 37 s, and a keyed increment counted twice. Before the restart, restores timed out.

**Cause.** While [a step is rejected](clock-jump-failover.md), timestamps lag by its length. After the restart, expiry counted the step as age.
Restores compared the vote's stepped upper bound with the continuous time.

**Fix.** The coordinator commits the rejected step's length. With the next precise vote that it accepts, it gives each table an expiry pause of at most that length, before
expiry advances. During a rejected step, restores use the measured time. Since cluster version 2, [`confirm-time`](../../design/coordinator/time-confirmation.md) adds the pause instead, and needs no restart.

**Cost.**
- After a suspension of all machines, older cells expire late by its length. So can later puts with a timestamp before the restart.
- If all nodes restart with a wrong step, which is corrected afterwards, expiry in the existing tables stops for the step's length.
- `ClusterRecord.rejected_step_millis` and `ExpiryPause.clock_step` are new stored fields.

**Limit.** Until the confirmation, timestamps lag, so a read of recent timestamps omits new cells. Following the clocks would bring back the floors that a wrong step leaves ahead.
`timestampsKeepTheMeasuredTimeUntilTheConfirmation` tests that. A step that no active coordinator has seen before all nodes stop gets no pause.

**Attempt.** A build accepted steps of up to 15 minutes, as a restart does. Timestamps then followed a correction, but `revertedStepDelaysNoExpiryAfterARestart` failed on all three seeds: its cell
outlived the time to live. Both tests have the same history up to the write, and only later events show which timestamp was right. A timestamp that is ahead is the worse error,
because later puts with the current time have no effect on that cell.

**Test.** `AcceptedClockStepScenarioTest`.
