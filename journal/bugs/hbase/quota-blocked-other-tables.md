# An HBase batch at one table's quota blocked the writes of other tables

- **Found by** a model-run test of the clients and connectors.
- **Symptom:** while a batch of gets and puts waited for its quota, calls of another table on that connection took 16 s.
- **Cause:** one sequential executor started the delayed writes of all tables, and the client blocked it for the throttled one. They also shared the limit of `ActionBacklog`.
- **Fix:** each table has its own executor and limit.
- **Cost:** up to 16 MiB and one thread for each table with delayed writes.
- **Test:** `RowSequencerTest`.
