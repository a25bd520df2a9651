# An increment lowers a future timestamp

**Found by:** A model-run test of the clients and connectors.

**Symptom:** A put of 5 with a future timestamp, an increment, and the same put again leave 5. HBase leaves 6.

**Cause:** Rowshard guarantees that a write without a timestamp sets the server's time and replaces the cell. HBase never lowers the timestamp in an increment.

**State:** Open; no fix was implemented. Keeping the higher timestamp in the storage engine would break that guarantee for Rowshard's own clients. A fix for the
adapter alone needs a new kind of increment and append in the protocol and the log.

**Test:** `TableCallTest.incrementKeepsAFutureTimestamp`, which is expected to fail.
