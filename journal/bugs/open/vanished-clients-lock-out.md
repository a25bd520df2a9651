# The marks of crashed clients lock out new clients

**Found by** a model-run test of the stress area, which ended 400 clients with a `deliveryTimeout` of 1 h without `close`.

**Symptom.** With `memory=256MiB` and 3,600 ranges, every write of a new client failed with "session memory is full", on an idle cluster.

**Cause.** A mark stays until its deadline, and `SessionMemory.admitsSession` refuses every new session once the pool is full, also where a range's table has
free slots.

**Fix.** `MarkSpiller` flushes some ranges, and drops their marks from the heap. Such a range logs nothing until a write has made it read them back from
its checkpoint, or all have expired. No mark is dropped early: a reload checks the checkpoint's hash, and any use of spilled marks stops the server. No format changed.

The first version let reloads fill the pool. The increments that they served then had no memory for their outcomes, and the ranges were spilled again unused. Reloads now leave a
quarter of the pool free, and a free slot in the table. Its flushes also displaced those that the log needed, so spills now follow the log's order and yield half of the slots.

**Cost.** A flush for each spill. Writes to a spilled range wait for a read, and fail while its newest run is unreadable.

**Open.** A range's marks are reloaded as a whole, so a single range whose marks take a fifth of the pool still refuses new clients.

**Tests:** `SessionMemoryScenarioTest.newClientWritesAfterManyClientsHaveCrashed`, `MarkSpillScenarioTest` and `SpilledMarksTest`. Expected to fail:
`SessionMemoryTest.marksOfOneRangeLockOutNoNewClient`.
