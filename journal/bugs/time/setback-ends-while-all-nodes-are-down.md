# Rows expired early if a setback ended while all nodes were down

**Found by** a model-run test of the fixes of time, on real processes.

**How it showed.** All clocks were set back for longer than a table's time to live. All nodes stopped, the clocks were corrected, and the nodes started. `confirm-time` then expired rows that were seconds old.
The simulator showed the same for an accepted gap, and for running clocks that stepped beyond the end of the setback.

**Cause.** Timestamps stand still during a setback. Only [a running node](setback-ends-while-servers-are-down.md) knew for how long, and a confirmation took that period for an outage in any case.

**Fix.** The coordinator stores the size of a setback, and the expiry time at its start. That much of the next gap does not age the cells from the start on.
Storing the measured duration was rejected: it needs a commit at each tick, and misses the time in which servers run without a coordinator.
The start replaces the pause's flag for a standstill, so earlier cells now also expire on time after a setback that the slow clocks had outrun.

**Cost.** Two stored fields, from cluster version 3 on. A correction of fast clocks looks like a setback, so later outages of all nodes, up to its size in total, do not age the cells that were written since. `confirm-time --discard-step` overrides that.

**Remaining.** A second setback after a restart of all nodes is stored only if it is larger than the first.

**Tests.** In `ClockFaultRetentionScenarioTest`: `endOfASetbackWhileAllNodesAreDownKeepsCells`, `stepBeyondTheEndOfASetbackKeepsCells`, `acceptedGapAtTheEndOfASetbackAgesNoCellEarly` and `endOfAShortSetbackAgesEarlierCells`.
