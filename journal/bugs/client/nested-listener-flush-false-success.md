# A listener's `flush` returned normally after its write was refused

- **Found by** a model-run test of the core.
- **Symptom:** a `failureListener` wrote a dead letter that was refused on the calling thread, and flushed. The refusal called the listener again, whose flush threw that failure, and the outer flush returned normally.
- **Cause:** all listener calls on one thread shared a `Writer`, so the inner one ended the outer one's batch.
- **Fix:** each depth has its own `Writer`.
- **Test:** `FlushReportTest.flushInANestedListenerDoesNotConsumeTheFailuresOfTheOuterOne`.
