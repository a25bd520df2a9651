# Python's calls never finished on a slow link

**Found by:** A model-run test of faults that similar public projects have had, on real processes.

**Symptom:** At 512 kbit/s, `read_changes` failed with a ping timeout after 90 s, without a batch.

**Cause:** The answer to a ping queues behind the connection's data, so each attempt was cut after 7 s and started over.

**Fix:** After two ping timeouts without progress, a read or a writer uses a connection of its own, whose pings may take the client's whole timeout. A longer ping timeout for all calls would have delayed every failover.

**Cost:** Such a call loses about 14 s first, and notices a silent gateway later.

**Test:** `test_large_row_arrives_through_a_slow_link`.
