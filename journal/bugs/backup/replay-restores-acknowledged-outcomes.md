# A replay restores acknowledged outcomes, and evicts the needed ones

**Found by** a model-run test of the log area, which restarted a server after 50 unknown and 800,000 saved increments of one client.

**Symptom.** Session memory rose from 46 KB to over 65 MB, and 5 to 13 of the 50 writes resolved as `UNKNOWN`.

**Cause.** A log record acknowledges only the sequences below the client's first unknown one. `MutationRecord.replay` thus keeps all later outcomes, and
`SessionMemory.poll` evicts them together with the needed one.

**Fix.** An acknowledgement, alone or in a batch, logs the gaps between unknown sequences in which it dropped an outcome. Logging the unknown sequences could take megabytes a
batch. Logging runs of dropped outcomes could span an unknown write whose outcome had expired on the heap, which would then resolve as `NOT_APPLIED`. The intervals use a part
of the record that earlier releases skip, so the log's version stays.

**Cost.** A record of 97 bytes for each batch of increments in a range where its client has an unresolved write.

**Tests:** `SessionMemoryScenarioTest.unknownWritesAreResolvedAfterLaterIncrementsAndARestart` and `replayRestoresNoOutcomeThatWasAcknowledgedAfterAnUnknownWrite`; `RangeSessionsTest`.
