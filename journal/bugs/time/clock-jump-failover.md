# A forward step of all clocks deleted every row, and blocked writes after its correction

**Found by** a model-run test of the known limits, which stepped all clocks 40 days ahead for 15 s and restarted the active coordinator.

**Symptom.** All 100 rows with a time to live of 30 days were gone, and a keyed increment counted twice. The manual also admitted that after a correction,
ranges refuse writes until the time reaches their session floors.

**Cause.** Each term started its limit on expiry at the voted time. Timestamps, deadlines and floors followed the vote without any limit.

**Fix.** Heartbeats give servers the highest voted time and the expiry limit. Servers advance both by their monotonic clocks, and the next term reads them back.
A vote more than 5 s ahead of that measured time is rejected, and the running servers' time continues. Following it slowly was considered: timestamps and floors
would then be ahead after the correction, in proportion to the fault's duration.

After a restart of all nodes, nothing distinguishes wrong clocks from an outage. Expiry then resumes at the committed time, at twice real time. It closes a gap of up to
15 minutes at once, because otherwise every ordinary restart would return expired cells.

**Cost.**
- After an outage of all nodes of more than 15 minutes, expiry is late, for about as long again.
- A true forward step, as after a suspension of all machines, is ignored until all nodes have been stopped together. `status` reports it.
- `HeartbeatResponse`, `ClusterTime`, `ReadClockResponse` and `ClockStatus` have new fields.

**Limit.** If all servers and the active coordinator restart with most clocks ahead, timestamps take that time, since a true outage requires it. New ones [follow the correction](../../design/storage/cell-timestamps.md#after-a-correction-of-the-clocks).
Floors [mostly do not](corrected-clocks-block-writes.md).

**Tests.** `ClockStepScenarioTest`. Tests that moved the cluster time with a forward step now use a setback and its end. The two scenarios that detect a faulty vote
now use fast clocks, whose small steps only the vote can reject.

Three tests required immediate expiry after a long outage, which this fix gives up. The one with 8 days failed until [`confirm-time`](../../design/coordinator/time-confirmation.md) replaced the slow catch-up; `WrongClockScenarioTest` and
`ClusterTimeTest` keep an outage of 8 minutes. `UpgradeTest` checks that such rows and their timestamps are intact, and then expires them with a shorter time to live.
