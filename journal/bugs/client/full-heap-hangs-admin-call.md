# An administrative call never returned after an `OutOfMemoryError`

- **Found by** a model-run review of the journal, and reproduced with injected errors in the simulator.
- **Symptom:** the future of a failing `flushTable` stayed incomplete after the shortage had ended.
- **Cause:** a [restart](../../design/client/client-threads.md) completes only admitted calls. These calls returned a later stage, and the callback that audits a failure swallowed the error.
- **Fix:** that callback is now a stage that propagates errors, and `Operations.superviseStage` tracks the last stage of each such call.
- **Not fixable here:** no timeout fires while the heap stays full, the JDK can lose an application's own stages, and a class whose initializer failed stays unusable.
- **Test:** `ResourceShortageTest.everyAdministrativeCallCompletes`.
