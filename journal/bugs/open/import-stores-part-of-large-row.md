# An interrupted import leaves a row above 16 MiB with new and old cells

**Found by:** A model-run test of the operator's tools.

**Symptom:** With the connection cut after 14 MB of a record of 27 MB, import exited with 5 and named the row. Readers got one new and two old cells until it was imported again.

**Cause:** `RowDecoder` divides such a row into mutations, each of which is visible when it is saved.

**Why no change of import can fix it:** For the row to change at once, one mutation must make all its new bytes visible. A mutation has at most 16 MiB, and each of its steps is a put, increment, append or delete that carries its own operand.
None moves or reveals a stored value. So the mutation that first changes the row leaves some of a larger record unstored, and an interruption can follow it.

| Option | Verdict |
|---|---|
| Delete the record's columns in the first part | Readers get absent cells instead of old ones, and the old values are lost too. |
| Restore the old cells after a failure | The failure is usually that the range is unreachable, or that import was killed. |
| A higher limit | Rows have no size limit, and one mutation delays its server's other writes. |
| Reject such records | The exports of these rows could not be restored. A flag to permit them would have the same partial rows. |
| Parts that a server stages and then publishes together | It works, but is a feature: a new request, and a stored format that splits, standbys and streams must carry. |

**Test:** `LargeRowTest`, which is expected to fail.
