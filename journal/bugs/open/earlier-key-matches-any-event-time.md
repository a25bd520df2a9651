# A key that an earlier release stored at cluster version 1 matches any event time

**Found by** a model-run test of the operator's tools, on real processes. This is the rest of a [fixed bug](../operations/version-1-ignores-event-time.md).

**How it shows.** A key that 0.2.0, or 0.3.0 at cluster version 1, has stored or hashed is reused with the same mutation and another event time. The write succeeds as a duplicate instead of failing with `KEY_CONFLICT`.

**Cause.** Those releases stored no past event time.

**No fix is possible.** The stored key is the same for every past event time, so a true repeat and a reuse look alike. The bug ends with the retention of those keys.

**Test.** `StoredEventTimeTest.comparesTheEventTimeOfAKeyThatAnEarlierReleaseStored` is expected to fail.
