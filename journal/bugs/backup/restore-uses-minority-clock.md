# One slow clock made a restored table expire

**Found by** a model-run test of the operator's tools, which restored a backup with one server 30 days behind and another stopped.

**Symptom.** When the stopped server returned, all 100 rows expired, and a replayed increment counted twice.

**Cause.** The restore ended the expiry pause at the vote's lower bound, which was the slow clock's reading.

**Fix.** It uses the upper bound, which slow clocks cannot lower.

**Cost.** A restore waits while that bound is over 2 s ahead of the servers' time, as with one fast clock and a bare majority.

**Test.** `RestoredExpiryScenarioTest.slowClocksAtTheRestoreRemoveNoLifetime`.
