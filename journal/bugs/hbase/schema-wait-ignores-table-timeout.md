# A call waited for its schema beyond the table's timeout

**Found by:** A model-run test of the clients and connectors, on real processes.

**Symptom:** With a timeout of 1 s and an expired lease, a get blocked for 30 s during an outage.

**Cause:** Only the client's own timeout bounded the read of the schema.

**Fix:** `TableCall` applies its deadline to each read of the schema, also in `getDescriptor`.

**Test:** `TableCallTest.waitForTheSchemaEndsAtTheDeadlineOfItsCall`.
