# After a failed `finalize`, the previous release refuses a coordinator's directory

- **Found by** a model-run test of the documented faults.
- **Symptom:** all coordinators crashed when only the leader had logged the finalization. `upgrade status` then promised a rollback, but 0.2.0 exited on the former leader's directory. 0.3.0 has the same check.
- **Cause:** one transaction raises the cluster version and the digest's format, and a coordinator checks the digest before it can learn that the transaction was discarded.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: raise the format in a second transaction.
- **Test:** `MetadataDigestTest.finalizingTransactionKeepsThePreviousFormat`, an expected failure. It checks the digest, and starts no earlier release.
