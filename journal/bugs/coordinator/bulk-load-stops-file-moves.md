# A bulk load stopped the moves of files

**Found by** the author of the change and a model-run test of the recovery, before any release had the bug.

**Symptom.** No file moved to an empty disk while a bulk load kept the files' owners behind their clients, which is when disks fill fastest.

**Cause.** `FileMover` left out every server with a backlog, to [spare those that catch up](../../design/failover/placement-during-catch-up.md) after a restart.

**Fix.** A backlog defers moves only for 30 s after the server last made progress in a large recovery.

**Cost.** Moves compete with a bulk load, as in release 0.3.0.

**Test.** `CatchUpFileMoveTest`.
