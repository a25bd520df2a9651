# The copy of a keyed write that failed with `TABLE_NOT_FOUND` applies in a re-created table

- **Found by** a model-run test of the limit on keyed copies, on real processes.
- **Symptom:** an increment takes effect, its reply is lost, and its table is created anew before the write times out. It ends `UNKNOWN` with `TABLE_NOT_FOUND`, and its `getMutation()` is saved in the new table too.
- **Cause:** a write of a dropped table has no queue, so `PendingWriteTracker.fail` creates no `UnknownWrite`, and nothing limits its copy.
- **Open:** no fix was built. To try: give such a failure an `UnknownWrite` without a queue, whose table ID then refuses the copy.
- **Test:** `KeyedCopyScenarioTest.copyOfAWriteWhoseTableWasDroppedHasNoEffectInTheNextTable` is expected to fail.
