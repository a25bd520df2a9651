# Retained snapshots exhaust the servers' heap

**Found by** a model-run test of the backup area, which kept snapshots of an idle table with 200 ranges on each of three servers with `memory=256MiB`.

**Symptom.** After 60 snapshots, servers exited with `OutOfMemoryError`, and one did again after a restart.

**Cause.** A server opens each range of a snapshot like a live one, which takes about 10 KB with eight runs. No pool counts that, and `SnapshotService` checks only the coordinator's heap. New tables, splits and restores have the same check.

**Open.** The larger heap only raises the number. No fix was attempted: coordinators do not know the servers' memory, and the pools leave no share for ranges. By calculation, a quarter of the session pool would hold only about six snapshots of 200 ranges with 80 runs. So a server should first keep just the packed manifest of a snapshot's range until it needs a repair.

**Test,** expected to fail: `SnapshotMemoryScenarioTest`. It counts the admitted ranges, at an assumed 2 KiB each.
