# The marks of crashed clients lock out new clients

**Found by** a model-run test of the stress area, which ended 400 clients with a `deliveryTimeout` of 1 h without `close`.

**Symptom.** With `memory=256MiB` and 3,600 ranges, every write of a new client failed with "session memory is full", on an idle cluster.

**Cause.** A mark stays until its deadline, and `SessionMemory.admitsSession` refuses every new session once the pool is full, also where a range's table has
free slots.

**Open.** No fix was attempted, for lack of time. Idle marks could move from the heap to the checkpoint. Dropping one early could apply an increment twice.

**Test,** expected to fail: `SessionMemoryScenarioTest.newClientWritesAfterManyClientsHaveCrashed`.
