# A standby's forced deletion missed the unflushed keys of a primary with fast clocks

**Found by** a model-run test of the forced deletion, on real processes.

**Symptom.** The primary's clocks were 10 minutes ahead of the standby's, and it was lost during a copy. After `replication delete --force`, a replay counted 20 of 20 events twice.

**Cause.** A copy's page omitted the unflushed event times that were near their write times. The standby's own time was to bound those, but the write times follow the primary's clocks.

**Fix.** A memtable tracks the highest event time of all its keys, as a run's summary does, and each page has that.

**Cost.** Each keyed write reads its key's first cell once more. No speed was measured.

**Test.** `StandbyPageTest.statePageBoundsTheEventTimeOfAnUnflushedKey`.
