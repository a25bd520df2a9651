# A range does not recover from a second rack whose disks all fail

- **Found by** a model-run attempt to break [the fix for one failed disk](failed-disk-in-second-rack-stops-cluster.md).
- **Symptom:** with racks of four and two, the only range is owned in the small rack, and both of its disks fail. The owner is evicted, the other server is not, and every request fails while the fault lasts.
- **Cause, from reading:** the recovery's flush needs the remaining server of that rack. Only a blocked log reports an unusable rack, and no log of the large rack is writing.
- **Fix:** flushes that have failed for an RPC timeout report an unusable rack too.
- **Test:** `RackScenarioTest.rangeThatMustFlushRecoversFromASecondRackWhoseDisksAllFail`.
