# A get in a batch saw a later delete of its row

**Found by:** A model-run test of the HBase area, which compared the adapter with HBase 2.6.4.

**Symptom:** In batches of 200 gets and then 200 deletes, about 3,000 of 10,000 gets were empty.

**Cause:** `ActionBatch` started all actions at once, and reads and writes are separate requests.

**Fix:** A row's writes wait in `RowSequencer` for all the batch's gets of that row, as on HBase. Those gets are read separately, so that an
unreachable range delays no other range's writes.

**Cost:** One more round trip, and one request per get, for a row that a batch both reads and writes.

**Test:** `TableCallTest.getsOfABatchSeeNoneOfItsWrites`.
