# A standby's stream skipped writes and repeated old ones after a copy

**Found by** a model-run test of standbys.

**How it showed.** After the primary had dropped changes, a reader of the standby got every row again as a mutation, and missed two writes, without an error.

**Cause.** Copied entries became changes, and the skipped changes left the standby's change floor where it was.

**Fix.** A record whose cursor is in a copy of rows has no changes, and raises the floor to its last position. A new record format was not needed, because format 6 already has the cursor and a position. Release 0.3.0 replays such a record as it did before.

**Cost.** Readers of a standby get `CURSOR_EXPIRED` for a range that is copied again.

**Test.** `StandbyStreamScenarioTest.copyExpiresTheCursorsOfTheStandbysStream`, and the consumers of `StandbySimulation`.
