# The loss window of a former standby was too short

**Found by** a model-run test of upgrades and roles.

**Symptom.** Of 9,342 lost rows, 8,478 were saved before a window of 0 s.

**Cause.** A window started at the newest write of the previous run, or at a commit mark. A standby logs and flushes old writes in key order.

**Fix.** A table records when it stopped being a standby. Its runs' windows have no start, nor have the windows of log groups from before that time.

**Cost.** The repair of a lost run in a former standby replays all retained input. The earliest save time in each run's summary would be exact, but needs a new run format. A replication that ended before cluster version 3 leaves no trace.

**Test.** `ReplayAfterLossScenarioTest.lossOfCopiedWritesAfterASwitchover`.
