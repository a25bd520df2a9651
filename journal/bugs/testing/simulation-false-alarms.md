# Two simulation checks report false violations

**Found by** a model-run pass of about 5,000 new seeds at 403d07d1, of which these two failed.

**Seed 9900469, `LATE_OUTCOME`.** A client is closed and reopened while its process is paused. `SimulatedClient.pause` records a pause only for the sessions
that exist, so the new session's reads were charged for it. They ended 0.27 ms after the process resumed. With the remaining pause recorded in a scratch
copy, the same execution passed.

**Seed 9900182, `HEALTHY_RANGE_STALLED`.** Eight servers share a rack, and two added ones have no label, so each is its own rack. The check kills one of those and
fills the other's disk. Two racks remain, of which one is full, so writes are refused as the manual says. The check exempts that state only if it starts from two racks.

**Fixes.** A session that starts in a paused process records the rest of the pause. The isolation check accepts a refusal that names the full cluster, within the same latency,
if the disks that it filled leave one rack with space. Skipping the check in that state was rejected, because it would also skip the pairs of faults that pass today.

**Tests.** `ClientPauseScenarioTest` and `FaultIsolationScenarioTest`, which also requires that an unexplained refusal is reported.

**Still reported.** If the second of three racks is full and the third is cut off from the other servers, writes stall for 10 s in a scripted run. That stall is real, so the check keeps it. No random seed has shown it. `FaultIsolationScenarioTest` has an expected failure for it.

## Overlapping requests for a cursor

**Seed 4002963, `WRONG_CHANGE`.** A cursor from `LATEST` seemed to deliver a write that had been saved before its request. The servers had answered its request from second 4.09 on, and the write was saved at 4.32.
The consumer's client then closed, so the consumer sent a second request at 5.04 through the next client. The closing client's request finished first, and supplied the cursor, but the history kept the tick of the later request.

**Fix.** The history keeps the tick of the request whose cursor is used. The check is unchanged, and the seed passes.
