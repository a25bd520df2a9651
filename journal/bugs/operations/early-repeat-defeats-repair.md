# A repeat before the replay makes the repair end with older values

**Found by** a model-run test of the repair after a loss.

**Symptom.** After `accept-loss`, a worker repeats a row's last put or delete. The complete replay then restores an earlier lost put, and the later mutation is a duplicate without effect.

**Cause.** Each mutation runs at most once during a repair, and all restored cells have the same timestamp, so their order is unknown.

**Fix.** No mutation with a key [runs again during a repair](../../design/operations/repair-replay.md), and the replay consists of new writes.

**Test.** `RepairReplayScenarioTest.replayAfterAnEarlyRepeatKeepsALaterDelete`.
