# A quota starves the marker of a rejected increment

**Found by:** A model-run test of the sink's fixes.

**Symptom:** With a quota of 30 rows/s and 2% rejected increments, the commits lagged the saved rows by about 1,000 records, instead of at most 80.

**Cause:** The [marker](dead-letter-applies-in-replay.md) was written from a callback, past `ThrottleQueue`, so the client refused it. Each retry began with the increment again.

**Fix:** After a failed marker, the record's next attempt begins with the marker. In one run, the lag then stayed below 300 records, apart from a stall in the first 30 s. That one probably lasts until the writes that the client accepted before it knew the quota have ended.

**Cost:** None.

**Tests:** `WorkerSimulationTest.rejectionIsRecordedUnderAQuotaThatAdmitsOneWriteAtATime`.
