# An interrupted import leaves a row above 16 MiB with new and old cells

**Found by:** A model-run test of the operator's tools.

**Symptom:** With the connection cut after 14 MB of a record of 27 MB, import exited with 5 and named the row. Readers got one new and two old cells until it was imported again.

**Cause:** `RowDecoder` divides such a row into mutations, each of which is visible when it is saved.

**Open:** Atomicity needs parts that a server stages and then publishes together, which is a new request and a new stored format. Rejecting such records would make the exports of these rows unrestorable.

**Test:** `LargeRowTest`, which is expected to fail.
