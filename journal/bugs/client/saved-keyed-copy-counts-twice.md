# The copy of a keyed increment counts twice once its key has expired

- **Found by** a model-run test of the client's repeated writes. Release 0.3.0 has it too.
- **Symptom:** an increment with a key and no event time ends `UNKNOWN`, and `resolve` returns `SAVED`. Writing its `getMutation()` after the key's retention counts it again.
- **Cause:** `Repetition.tryAddDuplicate` sends every keyed copy, because only the server has the first result.
- **Fix:** `resolve` keeps the result of a saved write with a key, and each copy gets it as a duplicate. An unresolved copy without an event time waits for a new map, and is sent only within 3/4 of the time for which its table has kept keys. Later, it fails with `KEY_EXPIRED` and `UNKNOWN`, and `resolve` decides that failure too.
- **Tried:** the cached map alone had an outdated retention, because an idle client fetches none. The first attempt's time as the copy's event time would let the servers check it, but two clients' copies of one event would then conflict.
- **Cost:** such a copy, and the table's writes behind it, wait for one fetch of the map.
- **Test:** `KeyedCopyScenarioTest`.
