# A promotion revived the cells of a deleted family

- **Found by** a model-run test of the crossings of features.
- **Symptom:** after `deleteColumnFamily` and the forced promotion of a lagging standby, scans returned the family's cells, and so did a new family of that name.
- **Cause:** the standby mirrored the schema at once, so the deletion's marker disappeared before the deletes arrived.
- **Fix:** the primary stores the position at which a schema last removed a column prefix, and the standby adopts the schema only once its rows have reached that. Options and grants do not wait.
- **Cost:** one stored field. The standby's schema follows such a change about a second later.
- **Test:** `StandbyMirrorScenarioTest.standbyKeepsAColumnPrefixUntilItHasItsDeletes`, and `ReplicationCommandSequenceTest`.
