# Requests to a denied table blocked the failover of other tables

**Found by:** A model-run test of the client area, which killed a server while its client also wrote to a table without a grant.

**Symptom:** All writes to the permitted table timed out on the dead server.

**Cause:** A map request names either the missing tables or the cached ones. A denied table is always missing, so its waiters took every request.

**Fix:** The `Locator` remembers a watch until the cached routes are current, and meanwhile alternates both kinds of request. Denials are not cached, because a grant must
hold for the next request; each round of denied calls still costs two map requests.

**Test:** `LivenessTest.writesToADeniedTableDoNotDelayTheFailoverOfAnother`.
