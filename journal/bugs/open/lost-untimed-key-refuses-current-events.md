# After fast clocks, a lost key without an event time refuses current events

**Found by** the author of the [fix for keys with event times](../time/lost-keys-after-fast-clocks-refuse-events.md), from the code.

**How it shows.** A range's write time is still ahead of the corrected clocks when it loses a run that has a key without an event time. New keys with current event times fail with `KEY_EXPIRED` until the clocks reach that write time. Nothing is lost or doubled.

**Cause.** Such a key counts with its write time, because its replay may have an event time up to that. With a lower bound, that replay would count twice.

**Test.** `ReplayAfterLossScenarioTest.lossOfAKeyWithoutAnEventTimeAfterFastClocksRefusesNoCurrentEvent` is expected to fail.
