# A purge that waited for its standby succeeded once the primary was fenced

- **Found by** a model-run test of standby clusters.
- **Symptom:** `table purge` exited with 0, and six files of the other cluster had the deleted value. The end of the replication had the same effect.
- **Cause:** the wait depended on the table's present role.
- **Fix:** a fenced table refuses the purge and names its successor. A purge stores its peer, and is incomplete once that cluster is no longer the peer.
- **Cost:** after `replication delete`, the operator must start a new purge instead of resuming one.
- **Test:** `StandbyPurgeScenarioTest.purgeFailsOnceItsPrimaryIsFenced` and `purgeIsIncompleteIfItsReplicationHasEnded`, and `ReplicationCommandSequenceTest`.
