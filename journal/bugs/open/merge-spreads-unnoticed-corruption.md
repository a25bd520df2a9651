# A merge with a range whose run is corrupt makes its neighbor unreadable

- **Found by** a model-run test of the operator's tools.
- **Symptom:** all three replicas of one range's run were overwritten before the scrub reached them. After the merge, a get of the other range's row failed, and `accept-loss` reported both.
- **Cause:** a merge confirms only that replicas exist. A manifest has no key bounds for a run, so every read of the merged range needs it.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: read each run's blocks before a merge, since mergeable ranges are small.
- **Test:** `CorruptMergeScenarioTest.intactRangeStaysReadable`, an expected failure.
