# Writes are refused for a tick after the cluster has space again

**Found by** making `IsolationChecker` exact. It had judged all writes by the final state, and then by whether a faulty server had ever been evicted, which accepted any refusal in those runs.

**Symptom.** One rack was full, and the only server of a second was evicted and registered again 5 ms later. A write 206 ms after that failed with "the cluster is full".

**Cause.** `WriteAdmission` sampled the cluster's state only at each tick.

**Fix.** It also samples at each change of the map. The checker accepts a refusal only if one rack alone had space on a live server during the write, or in the 50 ms before it.

**Tests.** `FaultIsolationScenarioTest`.
