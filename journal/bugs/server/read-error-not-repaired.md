# A replica whose reads failed with EIO stayed verified

**Found by** a model-run test of the operator area, which injected read errors into two replicas of a run.

**Symptom.** Nothing was repaired, and `wait-replicated` returned. Replacing the third disk lost every row.

**Cause.** `RunReplicaStore` marked a replica only for a wrong checksum or length. By reading, the same tester found that the directory listing accepted a truncated file, and that a failed listing marked nothing.

**Fix.** A failed read of an opened file is `CORRUPT`. Each listing opens every run and compares its length with its name. A replica that cannot be listed or opened counts as corrupt until a listing succeeds, because a lack of file descriptors must not cause the copy of a whole disk.

**Cost.** One `open` for each run in each listing. One transient read error causes the copy of a run.

**Test.** `DamagedReplicaTest`: `replicaIsCorruptAfterAnInputOutputError`, `truncatedReplicaIsCorrupt` and `replicaIsCorruptWhileItIsInaccessible`.
