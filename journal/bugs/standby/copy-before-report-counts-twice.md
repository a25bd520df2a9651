# A standby that copied before its first report counted an event twice

**Found by** a model-run test of the fixes of time, from reading, and reproduced in the simulator.

**Symptom.** A standby was down for longer than the key retention, and copied its range again while its coordinators could not reach the primary. After a forced promotion, the replay of an event from the outage applied a second time.

**Cause.** The copy omitted the event's expired key. The promotion derived its key cutoff from the last report, which preceded the outage, and keys do not age by an outage.

**Fix.** Each response has the primary's key cutoff. A copy logs it with the range's cursor, and a promotion or a forced deletion adopts the highest among the ranges.
Assuming that the primary ran during each outage of the standby was rejected, because it refuses valid replays after an outage of both sites.

**Cost.** One field in the cursor, from cluster version 3 on, and one in the response. A primary of 0.3.0 does not send it.

**Test.** `StandbyCoordinatorLinkScenarioTest.eventWhoseKeyACopyHasOmittedStaysRefused`.
