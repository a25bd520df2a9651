# After a switchover, a resumed purge skipped the former primary

- **Found by** a model-run test of standby clusters.
- **Symptom:** `table purge --resume` succeeded, and a snapshot in the other cluster still had the row.
- **Cause:** the switchover handed over its purge version as finished on both sides.
- **Fix:** a purge stores its replication and generation, and starts again when it is resumed in another.
- **Cost:** such a resumption rewrites the table in both clusters again. A switchover alone rewrites nothing.
- **Test:** `StandbyPurgeScenarioTest.resumedPurgeCoversTheFormerPrimaryAfterASwitchover`, and `ReplicationCommandSequenceTest`.
