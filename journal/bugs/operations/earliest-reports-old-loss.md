# Readers from `EARLIEST` met a loss long after the retention

**Found by** a model-run test of combined features.

**Symptom.** Five retentions after an accepted loss in an idle range, each new reader failed with `DATA_LOST`.

**Cause.** The earliest position rose only with change files.

**Fix.** The loss bound has the time of its acceptance. Once that is beyond the retention, the seek returns at least the loss's position.

**Cost.** It needs cluster version 3.

**Test.** `ChangeRetentionScenarioTest.earliestReaderMeetsALossOnlyWithinTheRetention`.
