# A replay restores acknowledged outcomes, and evicts the needed ones

**Found by** a model-run test of the log area, which restarted a server after 50 unknown and 800,000 saved increments of one client.

**Symptom.** Session memory rose from 46 KB to over 65 MB, and 5 to 13 of the 50 writes resolved as `UNKNOWN`.

**Cause.** A log record acknowledges only the sequences below the client's first unknown one. `MutationRecord.replay` thus keeps all later outcomes, and
`SessionMemory.poll` evicts them together with the needed one.

**Open.** No fix was attempted, for lack of time. The record could list the unknown sequences, which changes the log format.

**Test,** expected to fail: `SessionMemoryScenarioTest.unknownWritesAreResolvedAfterLaterIncrementsAndARestart`.
