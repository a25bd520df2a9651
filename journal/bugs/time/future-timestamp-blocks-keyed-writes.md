# After accept-loss, a future timestamp made a range refuse new keyed events

**Found by** a model-run attempt to break the fixes of losses and expiry.

**How it showed.** A lost run had a cell 23 hours ahead. For that long, new keys with the current event time got `KEY_EXPIRED`.

**Cause.** The [loss bound](../operations/accepted-loss-counts-twice.md) included the timestamps of cells.

**Fix.** It includes only event times.

**Cost.** A future event time in a lost run still has this effect, because its replay would otherwise count twice.

**Test.** `AcceptedLossScenarioTest.futureTimestampOfALostCellRefusesNoNewEvent`.
