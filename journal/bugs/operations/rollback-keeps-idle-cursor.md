# After a rollback, a cursor from one second stayed valid

- **Found by** a model-run test of [the earlier fix](rollback-keeps-cursor-of-lost-write.md), on real processes.
- **Symptom:** all nodes were copied while a server lacked the coordinators' last tick, and a reader then received a write. After the rollback, its cursors were refused, except those from about two seconds after that write.
- **Cause:** the idle position lagged by a tick, but still passed through the start of the tick after the write. The copies had that tick, and the start of a tick is not verified.
- **Fix:** a reader leaves the position of its range's last change only for a tick that is at least two later.
- **Cost:** a range keeps its own span in a cursor for one more second after a change.
- **Test:** `ChangeCursorScenarioTest.rollbackExpiresACursorThatHasBecomeIdle`.
