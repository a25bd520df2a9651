# A pipelined flush listed only 1 MiB of its failures

- **Found by** a model-run attempt to break the client and grant fixes.
- **Symptom:** the second of two `flushAsync` calls counted 400 failed puts of 8 KiB and listed 125. So did a flush after a timed-out one.
- **Cause:** a report rebuilt the shared list of 64 MiB from the batches' lists of 1 MiB, and skipped the shared entries of abandoned batches.
- **Fix:** other batches keep their shared entries, and those of an abandoned batch pass to the batch that reports it. The manual states the byte limits.
- **Replaced:** the classes of this fix gave way to [one owner for each failure](../../design/client/flush-failures.md#one-owner-for-each-failure).
- **Test:** `FlushReportTest.pipelinedFlushesListFailuresOfSeveralMebibytes` and `flushAfterATimeoutListsFailuresOfSeveralMebibytes`.
