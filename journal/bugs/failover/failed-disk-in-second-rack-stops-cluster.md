# A failed disk in the second rack stopped the cluster

- **Found by** a model-run attempt to break [the fix for stale reports](stale-report-evicts-healthy-rack.md).
- **Symptom:** the only server of a second rack owned no range, and its disk returned `EIO` for writes. With most of the first rack idle it was never evicted, and every request failed.
- **Cause:** a minority's report counted only if the other rack's disks hung, and a failing operation completes at once.
- **Fix:** `disk_faulty` is also set while the last write of a log replica has failed. A disk that has refused every creation of a replica since its server started does not set it, so that case still needs a majority of reports.
- **Test:** `RackScenarioTest.failedDiskInTheSecondRackIsEvictedAlthoughHalfOfTheFirstIsIdle`.
