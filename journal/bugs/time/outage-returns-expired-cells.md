# After a long outage, reads return expired cells

**Found by** a model-run attempt to break the fixes of time, which stopped all nodes and advanced all clocks by 2 hours.

**Symptom.** A get returned a cell that was 2 hours past its time to live, and `table purge` succeeded while three files held it.

**Cause.** After a restart of all nodes, expiry [catches up slowly](clock-jump-failover.md), and a purge used that late time.

**Fix.** Such a purge erases everything else, and ends with `PURGE_INCOMPLETE`. A first version expired the cells by the voted time instead. A second model-run attempt
showed that it deleted live rows after a restart with wrong clocks. A third showed a false success before a term's first vote, for which the purge now waits.

**Cost.** No purge of a table with a time to live succeeds until expiry has caught up. `TableRecord.purge_precedes_expiry` is a new stored field.

**Reads had no safe fix without an operator.** An outage of 40 days and a restart with clocks 40 days ahead give every node the same files and the same clock readings.
An increment must start from 0 in the first case, and from the stored counter in the second. Hiding cells without deleting them does not help, since that increment
replaces the counter. Refusing the requests would block every scan for as long as the outage lasted. Late expiry is the one choice that loses nothing.
Refusing them for a minute, and then trusting the clocks, was rejected too: a start with clocks that stay wrong for longer would delete every row with a time to live.
A snapshot records the lifetimes that remain by the late time, so a purge of its restored table keeps those cells.
A shorter outage also delays expiry until a quorum of clocks is back.

From cluster version 2 on, such reads fail until [`confirm-time`](../../design/coordinator/time-confirmation.md).

**Tests.** `LateExpiryScenarioTest.purgeIsIncompleteUntilExpiryHasCaughtUp`.
