# A Flink SELECT succeeded without a saved row

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** The job omitted the first row of a range whose owner was unreachable for 40 s.

**Cause:** After any exception, `AbstractTableInputFormat.nextRecord` reopens its `Scan` after `currentRow`, which is the split's start key until the
first result.

**Fix:** `StartRowGuard` refuses to reopen a `Scan` object with its start row excluded if its scanner failed before the first result. Including the row
instead would give a wrong answer to a caller that means to skip it.

**Cost:** The task fails and Flink must restart it. A caller that means to skip the row needs a new `Scan`.

**Test:** `TableCallTest.reopenedScanCannotExcludeAnUnreadStartRow`.
