# The repair revives a cell whose delete shares a mutation with an increment

**Found by** a model-run test of the repair after a loss.

**Symptom.** A put is lost, and a later mutation that deletes its cell and increments a counter survives. After a complete replay in order, the cell is back.

**Cause.** A duplicate with an increment, an append or a condition never runs again, so it removes no restored cell.

**Fix.** No mutation with a key [runs again during a repair](../../design/operations/repair-replay.md), and the replay consists of new writes.

**Test.** `RepairReplayScenarioTest.replayKeepsADeleteThatAlsoIncrements`.
