# A slow server keeps its ranges if no other server takes writes

- **Found by** a model-run test of recoveries from slow servers.
- **Symptom:** the owner of the only written range ran for 30 ms of every 380. After 40 s, the range had not moved. With writes on all servers, it left within 2 s.
- **Cause:** the usual delay is a quartile of the servers that take writes, so the only one is compared with itself.
- **Open:** no fix has been tried, because losses and wrong answers came first. To try: exclude the judged server from its quartile, and otherwise compare the delays that need no load.
- **Test:** `UnnoticedServerFaultScenarioTest.onlyBusyServerShedsItsRangeWhenItIsSlow`, an expected failure. `slowServerShedsItsRangeIfAllServersTakeWrites` is its control.
