# Losing the rack with the eight oldest servers disconnected a replication

- **Found by** a model-run test of the public interfaces.
- **Symptom:** the watermark stood still, a switchover failed, and after a forced promotion both connected clusters took writes.
- **Cause:** a cluster advertised its eight live servers with the lowest IDs, and only their answers updated the list.
- **Fix:** racks and machines take turns in the list. Each request for a report also carries the caller's addresses, which the peer stores while its own calls fail.
- **Cost:** a request has up to eight more addresses. If both clusters replace all those servers during one outage, the replication must still be created again.
- **Test:** `StandbyMirrorScenarioTest.replicationSurvivesTheLossOfTheRackWithTheOldestServers` and `primaryLearnsNewAddressesFromTheCallsOfItsStandby`.
