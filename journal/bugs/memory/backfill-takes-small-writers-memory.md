# A backfill took the memtable bytes that were left for small writers

- **Found by** a model-run scenario test of disk bandwidth, after unrelated changes had shifted its schedule.
- **Symptom:** live writes to one server waited about 300 ms beside a backfill.
- **Cause:** a bulk client waited only while its whole demand did not fit, so an admitted demand could leave no byte free until a flush ended.
- **Fix:** a demand is admitted only if it is at most an eighth of the free bytes. The bound of one range's flush size stays. In eight seeds, live writes above 220 ms fell from 16 to none.
- **Cost:** the backfill's mean rate in those seeds fell by 0.6%.
- **Test:** `DiskBandwidthScenarioTest.backfillDoesNotDelayLiveWrites`, unchanged.
