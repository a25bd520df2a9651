# Two simulation checks report false violations (open)

**Found by** a model-run pass of about 5,000 new seeds at 403d07d1, of which these two failed.

**Seed 9900469, `LATE_OUTCOME`.** A client is closed and reopened while its process is paused. `SimulatedClient.pause` records a pause only for the sessions
that exist, so the new session's reads were charged for it. They ended 0.27 ms after the process resumed. With the remaining pause recorded in a scratch
copy, the same execution passed.

**Seed 9900182, `HEALTHY_RANGE_STALLED`.** Eight servers share a rack, and two added ones have no label, so each is its own rack. The check kills one of those and
fills the other's disk. Two racks remain, of which one is full, so writes are refused as the manual says. The check exempts that state only if it starts from two racks.

**State.** Both checks are unchanged, because they err on the strict side.
