# During a repair, the repeat of a lost put replaced a later put with an old timestamp

**Found by** a model-run review of the repair of keyed puts, and then reproduced in the simulator.

**Symptom.** A put and its key were lost, and a later put with its own old timestamp survived. A repeat of the lost put replaced it.

**Cause.** The server took a cell's timestamp for the time of its write.

**Fix.** No mutation with a key [runs again during a repair](../../design/operations/repair-replay.md), and the replay consists of new writes.

**Test.** `RepairReplayScenarioTest.lateRepeatKeepsALaterPutWithAnOldTimestamp`.
