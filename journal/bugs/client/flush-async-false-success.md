# A pipelined flush succeeded although its batch failed

- **Found by** a model-run test of the client area, which pipelined batches with `flushAsync`.
- **Symptom:** the first flush failed, and the later ones succeeded without their rows. A flush whose own batch was saved could fail instead.
- **Cause:** a flush took all of its thread's failures when it completed, including those of later writes.
- **Fix:** each write carries the batch that its thread's next flush call ends, and `FlushReports` gives a batch's failures to that flush.
- **Cost:** one thread-local read per write.
- **Replaced:** the classes of this fix gave way to [one owner for each failure](../../design/client/flush-failures.md#one-owner-for-each-failure).
- **Test:** `FlushReportTest.eachPipelinedFlushReportsItsOwnBatch`.
