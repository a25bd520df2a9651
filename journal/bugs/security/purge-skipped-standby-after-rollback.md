# After a rollback of the primary, a purge succeeded although the standby kept the row

- **Found by** a model-run test of the crossings of features.
- **Symptom:** `table purge` succeeded, and the standby still returned the deleted row.
- **Cause:** the standby's position and its purged version came from the lost history, and exceeded the primary's new ones.
- **Fix:** the primary ignores a report whose positions are outside its history, and the standby starts a purge only at a position that the primary has confirmed.
- **Cost:** the standby's purge starts about a second later.
- **Test:** `StandbyPurgeScenarioTest.purgeOfARolledBackPrimaryDoesNotCountTheLostHistory`.
