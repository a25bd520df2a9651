# A standby copied a rolled-back primary over its intact runs

**Found by** a model-run test of features in combination.

**How it showed.** A standby had stopped following a rolled-back primary. After `accept-loss` of one small run, it deleted 100 counters of another run, and kept their idempotency keys, so a replay restored none.

**Cause.** The new copy started at position 0 without a term, which every history contains.

**Fix.** A change of the loss number keeps each span's position and term, so the primary checks its history as for any page. The coordinator's stored position was rejected as the anchor: it is the lowest of all ranges, and stands still while only the coordinators' link is cut.

**Cost.** None. Such a range stays incomplete until the operator ends the replication.

**Test.** `StandbyCursorScenarioTest.copyAfterALossKeepsTheRowsThatARolledBackPrimaryLacks`.
