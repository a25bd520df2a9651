# Each part of a split rebuilds a lost shard

- **Found by** a model-run test of disks.
- **Symptom:** after a split into 64 parts and one replaced disk, coded runs take about 8 times the data.
- **Cause:** `RangeCompactor` repairs a coded run by whole shards, however little of it the range owns.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: trim an inherited run of which the range owns under a sixth, instead of repairing it.
- **Test:** `SharedFileScenarioTest.repairKeepsAboutOneCopyOfASharedShard`, an expected failure.
