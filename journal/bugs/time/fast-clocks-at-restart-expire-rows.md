# A restart with fast clocks expired rows that were seconds old

**Found by** a model-run test of the documented limits, on real processes.

**How it showed.** All nodes restarted 10 minutes ahead, and a table with a time to live of 8 minutes lost every row.

**Cause.** A restart accepted any gap of up to 15 minutes, whatever the tables' lifetimes were.

**Fix.** The gap may be at most a sixteenth of the shortest time to live. Keys and changes with a short retention get a pause instead, because keeping them longer is no wrong answer and needs no operator.

**Cost.** With a time to live under four hours, a shorter outage needs `confirm-time`.

**Tests.** `ClockFaultRetentionScenarioTest.restartWithFastClocksKeepsCells` and `restartWithFastClocksKeepsChangesAndKeysWithoutAConfirmation`.
