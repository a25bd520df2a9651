# A minority renewed its log leases while other servers were down

**Found by** a model-run attempt to break the fixes of the operator's commands.

**How it showed.** Three of seven servers were cut off while three others were down. After they were declared lost, they went on acknowledging writes.

**Cause.** The majority was that of the live servers in the owner's old map.

**Fix.** Every machine counts until it is decommissioned or declared lost.

**Cost.** With half of the machines down, servers stop replying 10 s into a coordinator outage.

**Test.** `LogLeaseScenarioTest.evictedServersCountAgainstTheMajority`.
