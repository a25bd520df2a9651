# `waitUntilStandbyApplied` confirmed writes that the standby expired by an old time to live

- **Found by** a model-run test of standby clusters.
- **Symptom:** with only the coordinators' link cut, the wait succeeded after the time to live was removed, and the promoted table expired the row. `verify` did not notice such options either.
- **Cause:** servers pull the rows and the coordinator mirrors the options, but the position covered only the rows.
- **Fix:** the standby reports the map version that it enforces, and the primary stores its position only while that version and the schema are current. `verify` ends by waiting for a newly mirrored report.
- **Cost:** each change of a table delays waits by up to a second, and `verify` takes up to a second longer. A standby of release 0.3.0 reports no version, so its options are compared instead.
- **Test:** `StandbyMirrorScenarioTest.waitAndVerificationFailWhileTheStandbyHasOutdatedOptions`, and `ReplicationCommandSequenceTest`.
