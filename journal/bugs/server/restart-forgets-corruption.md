# A restart turned corrupt replicas into verified ones

**Found by** a model-run test of the operator area, which restarted the holders of a corrupt run.

**Symptom.** `status` became healthy, and `accept-loss` found no loss.

**Cause.** The marks were only in memory.

**Fix.** An empty `.corrupt` file records each one. A new process counts the replica as corrupt, reads all of it, and removes the marker only if that succeeds. So a restart still ends the effect of a repaired cable or controller. Log replicas need no marker, since those of an earlier process are never verified. The marker is written in the background: a crash before its sync leaves the defect to the next read or scrub.

**Cost.** A new kind of file in the data directory.

**Test.** `DamagedReplicaTest`: `replicaStaysCorruptAfterARestart` and `failedWriteOfTheMarkerIsRetried`.
