# The loss window of a merged range was too short

**Found by** a model-run test of the operator area, which deleted a run of a merged range.

**Symptom.** `accept-loss` reported 1.5 s, and writes from 9 s earlier were lost too.

**Cause.** A run's window started at the newest timestamp of the preceding runs. A range merge interleaves runs whose times overlap.

**Fix.** Runs of a range that descends from a merge have no start bound. Nor have those of snapshots and restored tables, which do not record that descent. Storing each run's oldest timestamp would be more precise, but changes the packed manifest and does not help existing runs.

**Cost.** After the loss of such a run, an operator must replay all input for its key range.

**Test.** `LossWindowsTest.runOfAMergedNeighborDoesNotBoundAWindow`.
