# After a rollback to copies of running nodes, a cursor of a lost write stays valid

- **Found by** a model-run test of the operator's tools.
- **Symptom:** all directories are copied while the nodes run, a reader receives a write within the same second, and the cluster then starts on the copies. The table lacks the write, and the cursor continues without an error.
- **Cause:** a cursor proves its history by its term and tick, and the copies know both.
- **Open:** no fix has been built. One could expire a cursor in the last tick of an earlier term if its position exceeds what its range has recovered. A range does not keep that position, and an idle cursor is legitimately beyond its range's last record, so the range must store more. Expiring every cursor of a term's last tick would fail readers at each coordinator failover.
- **Test:** `ChangeCursorScenarioTest.rollbackExpiresACursorFromTheTickOfTheCopy`, an expected failure.
