# `table revoke` succeeded while the standby kept the grant

- **Found by** a model-run test of standby clusters.
- **Symptom:** with the link cut, the client still read the standby, and wrote it after a promotion. A fenced table kept its grants for good.
- **Cause:** the command waited only for the servers of its own cluster.
- **Fix:** changes of grants and lifetimes also wait until the standby enforces them. A fenced table drops each grant that its successor lacks, and a revocation waits for that.
- **Cost:** these commands take up to a second longer. While the other cluster does not follow, they take effect locally and time out.
- **Test:** `StandbyMirrorScenarioTest.revocationReturnsOnlyOnceTheStandbyEnforcesIt` and `onlyARevocationWaitsForAReplacedPrimary`, and `ReplicationCommandSequenceTest`.
