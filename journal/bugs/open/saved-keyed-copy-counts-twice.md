# The copy of a keyed increment counts twice once its key has expired

- **Found by** a model-run test of the client's repeated writes. Release 0.3.0 has it too.
- **Symptom:** an increment with a key and no event time ends `UNKNOWN`, and `resolve` returns `SAVED`. Writing its `getMutation()` after the key's retention counts it again.
- **Cause:** `Repetition.tryAddDuplicate` sends every keyed copy, because only the server has the first result.
- **Open:** no fix has been built. To try: keep the result of the resolve in `UnknownWrite`, and return it as a duplicate. An unresolved copy needs a resolve before it is sent.
- **Test:** `KeyedCopyScenarioTest`, an expected failure.
