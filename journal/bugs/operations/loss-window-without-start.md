# A loss window of a new cluster's log had no start

- **Found by** a model-run pass of all fault scenarios, in which `LOST_LOG_SEGMENT` failed with seed 4.
- **Symptom:** `list-losses` gave the window the start "(any time)". That covers the lost writes, but the scenario requires a time.
- **Cause:** a log that opens before the cluster time is known had no commit mark at its start, and `CommitMarks` drops a first mark that lies above every segment boundary.
- **Failed attempt:** with a wait of 3 s before the loss, the scenario passed twice. A reviewer found that the window did not use the wait's mark, so the wait only hid the bug, and was undone. Without it, six of six runs failed.
- **Rejected:** always keeping the oldest mark. That mark can follow the log's first writes, whose window would still have no start.
- **Fix:** a log gets no range before the cluster time is known, so its first assignment list adds a mark at LSN 0.
- **Test:** `CommitMarksTest.keepsTheStartOfALogThatOpenedWithoutTheClusterTime`, and `LOST_LOG_SEGMENT`.
