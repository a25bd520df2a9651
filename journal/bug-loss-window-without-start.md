# A loss window of a new cluster's log can have no start (open)

- **Found by** a model-run pass of all fault scenarios, in which `LOST_LOG_SEGMENT` failed with seed 4.
- **Symptom:** `list-losses` gave the window the start "(any time)". That covers the lost writes, but the scenario requires a time.
- **Cause:** a log that opens before the cluster time is known has no commit mark at its start, and `CommitMarks` drops its first mark if that lies above every segment boundary.
- **Attempt:** with a wait of 3 s before the loss, the scenario passed twice. A reviewer found that the window did not use the wait's mark, so the wait only hid the bug, and was undone. Without it, six of six runs failed, as did one each at a0193c9c and e16d8a27; one at 634ae87d passed. Always keeping the oldest mark is untried.
- **Test:** `CommitMarksTest.keepsTheFirstMarkOfALogThatOpenedWithoutTheClusterTime`, which is expected to fail.
