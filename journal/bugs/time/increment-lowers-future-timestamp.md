# An increment lowers a future timestamp

**Found by:** A model-run test of the clients and connectors.

**Symptom:** A put of 5 with a future timestamp, an increment, and the same put again leave 5. HBase leaves 6.

**Cause:** Rowshard guarantees that a write without a timestamp sets the server's time and replaces the cell. HBase never lowers the timestamp in an increment.

**Fix:** Keeping the higher timestamp for all clients would break that guarantee, so the adapter sets a flag of the compound mutation. The server then adds 1 to a
timestamp that is in the future. HBase always adds 1, which would move a counter with over 1,000 increments a second into the future. The log holds the resulting
timestamp, so a replay does not depend on the flag. Servers of cluster version 1 ignore it, as 0.2.0 ignores every unknown flag of that byte.

**Cost:** Every HBase increment and append is now a compound. At first a compound's append logged its whole value: 4,000 buffered appends of 100 random bytes to one cell sent
1,639 MB between three servers and the client, instead of 1.6 MB in 0.2.0. It now logs its suffix like a plain append, and they send 1.7 MB.
Increments without a result were not compounds either. 400,000 buffered ones took 5.6 to 7.8 s of server CPU and 11 to 12 s in all, against 3.9 to 4.2 s and 5.4 to 6.4 s in 0.2.0,
on a busy machine. The adapter of 0.2.0 took 3.7 s and 5.3 s on the new servers, and a profile shows no single cause. A flag on the plain increment would avoid that, but needs a new encoding that 0.2.0 does not read.

One result can have several timestamps.
Giving all its cells the highest would have needed no new encoding, but would have moved unrelated columns into the future.

**Tests:** `TableCallTest.incrementKeepsAFutureTimestamp`, `CellTimeTest`, `CompoundAppendTest` and `ModelTest`.
