# A run that expired during its move vanished from snapshots

**Found by** a model's review of file moves, before their release.

**Symptom.** A snapshot's manifest listed a file without holders in place of a run, and the run's replicas became garbage.

**Cause.** At the end of a job, a range drops its expired runs. If it dropped the run that it had just moved, it answered as after a trim, with an empty `FileInfo`.
The coordinator took that for the copy. It counted as referenced and intact, because both checks held for all of its zero replicas, so every snapshot adopted it.

**Fix.** The owner answers with the copy, which no snapshot adopts unless a commit lists it. A file without holders never counts as referenced.

**Test:** `FileMoveScenarioTest.snapshotKeepsARunThatExpiresInItsTableDuringAMove`. Its first version passed without the fix, because each range had only one run.
