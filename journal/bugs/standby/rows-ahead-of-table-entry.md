# With only the coordinators' link cut, a standby's rows got ahead of its schema and time to live

**Found by** a model's review of the standby, and reproduced in the simulator.

**Symptom.** After a forced promotion, the table had cells of a family that its schema lacked. After the time to live was shortened, the standby returned an expired cell beside a later write, which was no past state of the row.

**Cause.** Servers copy the rows, coordinators copy the table's entry, and nothing ordered the two.

**Fix.** Each response names the primary's row cutoff, its expiry time and a checksum of its schema. The standby applies no page while its own entry gives a lower cutoff or another schema.
After the removal of a column prefix, the standby needs pages before it can adopt the schema, so the checksum is omitted until the primary has seen that position confirmed.
Letting each span stop at that position was rejected: spans can stop in different terms, and the coordinator would then never store it.

**Cost.** Three fields of the response, which 0.3.0 ignores or omits. Such a change delays the standby by one report, and with a cut link until it heals. The watermark and `waitUntilStandbyApplied` already waited for that.

**Remaining.** Rows can be ahead of a schema that changes between the removal of a prefix and its confirmation.

**Tests.** `StandbyCoordinatorLinkScenarioTest.promotedStandbyHasNoColumnOutsideItsSchema` and `standbyReturnsNoExpiredCellBesideALaterWrite`.
