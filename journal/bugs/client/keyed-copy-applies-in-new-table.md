# The copy of a keyed write applies again in a re-created table

- **Found by** a model-run test of the tables' creation times, in the simulator.
- **Symptom:** an increment takes effect, its reply is lost, and its table is created anew 100 ms later. It times out, and its `getMutation()` is saved in that table too. At cluster version 2, any delay shows it.
- **Cause:** the client compared only times. `created_millis` lags, the comparison has a margin of 1 s, and version 2 lacks the field.
- **Fix:** the client also compares the table's ID with that of the unknown write. [The gateway cannot](../open/python-write-repeats-in-new-table.md).
- **Left:** [a write that fails with `TABLE_NOT_FOUND` instead](../open/keyed-copy-of-dropped-table-is-unchecked.md).
- **Test:** `KeyedCopyScenarioTest.copyIsRefusedByATableThatWasCreatedJustAfterItsFirstAttempt`.
