# The return of clocks that had been set back expired new entries

**Found by** reading, while a model wrote the random check of retention under clock faults. It was reproduced only in the simulator.

**How it showed.** All clocks were set back for longer than a table's time to live. When they returned, a cell and a change that were seconds old were gone.

**Cause.** Timestamps stand still at the expiry time during a setback. The return stays below the measured time, so it was no rejected step, and the expiry time crossed it without a pause.

**Fix.** The coordinator adds a pause whenever the expiry time is about to pass the servers' own times by over 5 s. If timestamps stood still, the pause spares only the cells of that period.

**Cost.** Those cells expire late by up to that period. Before cluster version 3, earlier cells do too.

**Tests.** `ClockFaultRetentionScenarioTest.endOfASetbackAgesOnlyEarlierCells` and `randomClockFaultsDropNothingEarly`.
