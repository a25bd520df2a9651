# After a long outage, reads return expired cells

**Found by** a model-run attempt to break the fixes of time, which stopped all nodes and advanced all clocks by 2 hours.

**Symptom.** A get returned a cell that was 2 hours past its time to live, and `table purge` succeeded while three files held it.

**Cause.** After a restart of all nodes, expiry [catches up slowly](bug-clock-jump-failover.md), and a purge used that late time.

**Fix.** A purge expires its table's cells by the voted time.

**Cost.** A purge after a restart of all nodes with most clocks ahead removes cells early. It leaves the idempotency keys.

**Open: no safe fix exists for reads.** An outage of 40 days and a restart with clocks 40 days ahead give every node the same files and the same clock readings.
An increment must start from 0 in the first case, and from the stored counter in the second. Hiding cells without deleting them does not help, since that increment
replaces the counter. Refusing the requests would block every scan for as long as the outage lasted. Late expiry is the one choice that loses nothing.
A shorter outage also delays expiry until a quorum of clocks is back.

**Tests.** `LateExpiryScenarioTest.purgeAfterLongOutageCoversExpiredCells`. `firstReadAfterLongOutageReturnsNoExpiredCell` is expected to fail.
