# HBase calls failed at limits that the manual did not list

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** A get of 5,000 named columns, 200,000 concurrent gets, an append to a cell of 1.1 MB, and a delete of a family with 70,000 columns failed
with errors.

**Cause:** The adapter passed each call on unchanged, to limits that HBase lacks.

**Fix:** `ReadPlan` selects covering ranges and filters in the client. `ReadLimiter` queues gets. The append and the delete remain open, and the
manual lists their limits: they bound a server's memory, and several requests would not be atomic.

**Test:** `TableCallTest.getSelectsMoreColumnsThanFitARequest` and `getsBeyondTheClientsLimitOfCallsWait`. `appendReturnsALargeCell` and
`deleteCoversAWideFamily` are expected to fail.
