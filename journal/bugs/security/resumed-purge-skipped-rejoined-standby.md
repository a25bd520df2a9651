# A resumed purge skipped a standby that had rejoined since its start

- **Found by** a model-run test of standby clusters.
- **Symptom:** `table purge --resume` succeeded at once, and six files of the standby's cluster had the deleted value.
- **Cause:** a new standby took the primary's current purge as done, even an unfinished one.
- **Fix:** [the same restart](resumed-purge-skipped-former-primary.md) applies to a new replication.
- **Cost:** such a resumption rewrites the table in both clusters.
- **Test:** `StandbyPurgeScenarioTest.resumedPurgeCoversAStandbyThatHasRejoinedSinceItsStart`, and `ReplicationCommandSequenceTest`.
