# A put that is saved during a repair is overwritten by older mutations

**Found by** a model-run test of the repair after a loss.

**Symptom.** A new put has a key and no event time, as in Python by default, and succeeds before `finish-repair`. The replay of an older put or delete then replaces it. Release 0.3.0 refused the new put.

**Cause.** The server takes it for a replay, and gives it the timestamp of the acceptance, which every replay may change.

**Fix.** No mutation with a key [runs again during a repair](../../design/operations/repair-replay.md), and the replay consists of new writes.

**Test.** `RepairReplayScenarioTest.newPutDuringTheRepairIsRefusedOrOutlastsEachRepeat`.
