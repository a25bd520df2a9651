# An increment lowers a future timestamp

**Found by:** A model-run test of the clients and connectors.

**Symptom:** A put of 5 with a future timestamp, an increment, and the same put again leave 5. HBase leaves 6.

**Cause:** Rowshard guarantees that a write without a timestamp sets the server's time and replaces the cell. HBase never lowers the timestamp in an increment.

**Fix:** Keeping the higher timestamp for all clients would break that guarantee, so the adapter sets a flag of the compound mutation. The server then adds 1 to a
timestamp that is in the future. HBase always adds 1, which would move a counter with over 1,000 increments a second into the future. The log holds the resulting
timestamp, so a replay does not depend on the flag. Servers of cluster version 1 ignore it, as 0.2.0 ignores every unknown flag of that byte.

**Cost:** Every HBase increment and append is now a compound, so an append without a result logs its whole value, as in HBase. One result can have several timestamps.
Giving all its cells the highest would have needed no new encoding, but would have moved unrelated columns into the future.

**Tests:** `TableCallTest.incrementKeepsAFutureTimestamp` and `CellTimeTest`.
