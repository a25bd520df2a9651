# A merge extended an accepted loss to a neighbor

**Found by** a model-run test of the fixes for accepted losses, from reading. It reproduced in the simulator.

**Symptom.** A new event got `KEY_EXPIRED` in a key range that no report listed. The manual's repair ignores that error, so the event would be missing.

**Cause.** A merged range has one `LossBound`, the higher of the two.

**Fix.** A range does not merge until the retention of idempotency keys has passed the event time of its bound. A bound for each key interval would change the stored record, snapshots and backups.

**Cost.** Such a merge waits for up to that retention, a day by default. The bound's epoch still extends to the neighbor. That can only make a retry `UNKNOWN`.

**Test.** `RangeMergeScenarioTest.acceptedLossRefusesNoEventOfTheNeighbor`. `lostRunDoesNotMakeTheNeighborUnreadable` expected the early merge, and now shortens the retention first.
