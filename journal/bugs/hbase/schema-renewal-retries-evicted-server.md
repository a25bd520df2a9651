# A schema renewal asked an evicted server every 10 s

**Found by:** A model-run attempt to break the clients' fixes, from reading the code.

**Symptom:** After the server of a client's last read or write lost power, one call that needs a current map waited for a timeout every 10 s, until the next read or write.

**Cause:** A regression from renewing at the last used server. `Locator` preferred it again whenever its 10 s of avoidance ended, although the map had evicted it.

**Fix:** `ServerChannels.getLastUsedChannel` returns only a live server.

**Test:** `SchemaRenewalScenarioTest.renewalSkipsTheLastUsedServerAfterItsEviction`.
