# A delete up to Long.MIN_VALUE deleted the whole row

- **Found by** a model-run test of the storage area, which passed extreme timestamps.
- **Symptom:** `maxTimestamp(Long.MIN_VALUE)` succeeded, and the row was gone. The other timestamp and event time arguments, and the command line's flags,
  ignored that value too.
- **Cause:** it was the sentinel for an absent time.
- **Fix:** setters store it as `Long.MIN_VALUE + 1`, which is rejected as negative and appears in the message. The flags are nullable.
- **Cost:** `Mutation.NO_TIMESTAMP` is no longer valid as the timestamp of a put or delete. It [remains valid as an event time](../server/unset-event-time-rejected.md).
- **Test:** `TimestampArgumentScenarioTest.minimumLongIsRejectedLikeAnyNegativeTimestamp`, `ClientCommandsTest.minimumLongIsNotAnAbsentTimeFlag`.
