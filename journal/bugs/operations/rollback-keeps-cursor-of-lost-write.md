# After a rollback to copies of running nodes, a cursor of a lost write stayed valid

- **Found by** a model-run test of the operator's tools.
- **Symptom:** all directories were copied while the nodes ran, a reader received a write within the same second, and the cluster then started on the copies. The table lacked the write, and the cursor continued without an error.
- **Cause:** a cursor proved its history by its term and tick, and the copies knew both.
- **Fix:** a reader's position is now that of its range's last change while that is recent, and otherwise the start of the previous tick. A cursor within the last two ticks of an ended term must therefore name a change that the range has, which the server reads once. The [design](../../design/interfaces/change-streams.md) has the alternatives.
- **Cost:** a stored field of the term, so the check needs cluster version 3. Cursors and clients are unchanged, but a range with a change in the last two ticks shares no span with its neighbors.
- **Remaining:** the check misses a write if the coordinators' copies are two or more ticks ahead of its server, because they were taken later or that server was cut off. A standby's own positions are still checked only by their tick; `replication verify` finds such a write.
- **Tests:** `ChangeCursorScenarioTest.rollbackExpiresACursorFromTheTickOfTheCopy` and `cursorFromTheLastTickSurvivesAPowerLossAndASplit`.
