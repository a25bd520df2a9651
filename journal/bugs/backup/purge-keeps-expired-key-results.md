# After a long outage, a purge kept deleted values in expired idempotency keys

**Found by** a model-run test of the operator's tools.

**How it showed.** After a stop of 1 h, a purge of a table with a key retention of 5 minutes succeeded, while three files held the results of keyed appends.

**Cause.** The check for [late expiry](../time/outage-returns-expired-cells.md) compared only the row cutoff.

**Fix.** It also compares the key cutoff. A table without a time to live is reported only if its rewritten runs have keys.

**Cost.** No purge of a table with idempotency keys succeeds until expiry has caught up.

**Test.** `LateExpiryScenarioTest.purgeOfKeysIsIncompleteUntilExpiryHasCaughtUp`.
