# Four wrong clocks of ten set the timestamps after a restart

**Found by** a model-run test of the known limits, which restarted seven servers, four of them 40 days ahead, beside three correct coordinators.

**Symptom.** Cells got timestamps 40 days ahead. After the correction, 94 of 100 saved puts with the current time had no effect.

**Cause.** Without a quorum or a running server, a starting server took the time of most servers' machines, even against most machines.

**Fix.** A time ahead of the one that the coordinator has measured is rejected (`bug-clock-jump-failover.md`). If no node has a measurement, under half of the
machines agree, and another shows an earlier time that fits the committed expiry time, servers wait and `status` reports the missing majority.

**Cost.** That wait also happens if the earlier clocks are the wrong ones, are behind by less than the outage, and have two votes each for lack of the `machine` setting.

**Test.** `ClockStepScenarioTest.minorityOfClocksAheadSetsNoTimestampAfterARestart`.
