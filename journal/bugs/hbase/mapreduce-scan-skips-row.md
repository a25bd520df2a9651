# A MapReduce job succeeded without a live row

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** `Export` omitted a row of a table in which other rows expired during an outage of 40 s.

**Cause:** The scanner's timeout was a retriable exception. `TableRecordReaderImpl` then reopens the scan at its last row and discards the first
result, which is another row if that one has expired or been deleted.

**Fix:** `RowshardResultScanner.next` throws `DoNotRetryIOException`, because the client has already retried until the timeout.

**Cost:** MapReduce repeats the whole task after one timeout instead of two.

**Test:** `TableCallTest.scannerTimeoutIsNotRetriable`.
