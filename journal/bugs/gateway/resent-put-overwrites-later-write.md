# A resent put overwrote a later write

**Found by:** A model-run test of the documented limits, on real processes.

**Symptom:** A put or delete without a key waited in a paused gateway. It was resent to another one, and replaced a later saved put when the first resumed.

**Cause:** Nothing relates an attempt without a key to its resend, and that was the API's default.

**Fix:** The gateway refuses a mutation without a key, unless its stream has the header `rowshard-unkeyed-writes: true`. A field would have been refused by gateways of 0.3.0.

**Cost:** Callers that sent no keys must add them or the header. Keys cost the servers CPU time and space.

**Test:** `test_mutations_that_are_unsafe_to_retry_need_a_key`.
