# `wait-replicated` returned before a coordinator had the metadata

**Found by:** a model-run test of the coordinator area, which replaced a standby over a slow link.

**Symptom:** The command succeeded while the new directory was empty. After the leader stopped, nobody was elected.

**Cause:** ZooKeeper lists a follower as forwarding before it sends the snapshot, and that list was taken for the members that have the metadata.

**Fix:** A follower counts only after its first packet following the synchronization. `wait-replicated` also requires every member, including the leader, to
acknowledge a transaction that had not committed when the command began.

**Test:** `StalledMemberTest.followerIsMissingUntilItHasStoredTheSnapshot` and `memberLagsUntilItHasSyncedALaterBatch`, `MetadataReplicationTest`.
