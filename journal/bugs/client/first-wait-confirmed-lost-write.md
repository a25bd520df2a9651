# A client's first `waitUntilStandbyApplied` confirmed a write to a dropped table

- **Found by** a model-run test of standby clusters.
- **Symptom:** after a forced promotion, a rejoin and a switchover, a worker stored a checkpoint beyond a write that neither cluster had. A Kafka task could do so before its first commit.
- **Cause:** the client recorded the table's ID only at its first wait, from a map that any later write had refreshed. The test of the earlier fix made no such write.
- **Fix:** `FirstTableIds` records the ID where a write is saved.
- **Cost:** one hash lookup for each range of a reply, and one entry for each table name. A client that wrote to a table before it was dropped or truncated can no longer wait for its successor's standby.
- **Test:** `StandbyMirrorScenarioTest.firstWaitConfirmsNoWriteToATableThatARejoinHasDropped`.
