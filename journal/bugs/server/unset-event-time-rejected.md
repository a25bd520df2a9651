# `Mutation.NO_TIMESTAMP` was rejected as an event time

**Found by** a model-run test of power losses.

**How it showed.** A history recorder written for a0193c9c failed on every keyed write without an event time.

**Cause.** The fix for `Delete.maxTimestamp(Long.MIN_VALUE)` rejected the constant everywhere, although its Javadoc said that it stands for an event time that is not set.

**Fix.** It is accepted as an event time again. The idempotency key then works as without one, so nothing is lost.

**Test.** `TimestampArgumentScenarioTest.eventTimeMayBePassedAsNotSet`.
