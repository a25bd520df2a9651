# HBase calls to a healthy range waited for unrelated servers

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** While the client could not reach two of four servers, increments of a reachable range took up to 4.8 s through the adapter, and 130 ms without it.

**Cause:** Each renewal of a schema lease asked a random server, and waited for the timeout of each silent one.

**Fix:** `Locator` first asks the server of the last read or write for a current map. After a failure or an outdated answer, it chooses at random.

**Cost:** Renewals follow the load, so a busy server gets more of them. A client without a successful call, or whose last server has gone silent, can still wait.

**Test:** `SchemaRenewalScenarioTest`.

**Open:** If the last used server becomes unreachable while the client is idle, the next renewal waits 1.6 s for it. `Locator` has one fetch at a time, so a fix needs
a second, concurrent request; that was not attempted. `renewalAfterAnIdlePeriodDoesNotWaitForTheLastUsedServer` is expected to fail.
