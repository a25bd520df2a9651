# An UNKNOWN Python write overwrote the same writer's later one

**Found by:** A model-run test of the documented limits, on real processes.

**Symptom:** Puts timed out in a paused gateway, and later puts were saved through another. When the first resumed, 4 to 20 of 20 rows got the old value.

**Cause:** The writer forgot the row when it gave up the write, whose key was still undecided.

**Fix:** The writer retains such a write, and [decides its key](../../design/interfaces/gateway.md#unknown-writes) before the row's next write that does not commute with it.

**Cost:** One more round trip for that next write. A writer retains up to one more buffer of such writes, and the row and key of each further one.

**Test:** `test_delayed_attempts_keep_each_rows_order` and `test_unknown_write_can_be_repeated_after_a_later_write_of_its_row`.
