# At cluster version 1, a key with a large result matches any event time

**Found by** the author of the [fix for smaller keys](../operations/version-1-ignores-event-time.md), from the code.

**How it shows.** A keyed mutation whose result has about 256 KiB or more is repeated with another event time. It succeeds as a duplicate instead of failing with `KEY_CONFLICT`.

**Cause.** A large entry gets no second cell with the event time. After a rollback, an earlier release's purge would hash only its last fragment, and so replace the fingerprint with that cell.

**Attempt.** No other encoding has been tried. Keys that are stored after the finalization have their event time.

**Test.** `StoredEventTimeTest.comparesTheEventTimeOfALargeResultAtVersion1` is expected to fail.
