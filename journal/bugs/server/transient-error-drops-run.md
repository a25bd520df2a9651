# `accept-loss` dropped an intact run after a transient disk error

**Found by** a model-run reading of the fixes of the operator's commands, and reproduced in the simulator.

**How it showed.** All three holders failed to read or open a run for a while. `accept-loss` then removed it, and its intact files were deleted.

**Cause.** One failed read marked a replica as corrupt until a restart. A replica that could not be opened, as with EMFILE, counted as gone too.

**Fix.** `CorruptRuns` reads each marked run again after every listing, and unmarks it once all its blocks are valid. A confirmed `accept-loss` waits while a running server has a
replica that it cannot open, or in which no read since the command has found a defect. A first version trusted the previous pass, which can be 30 s old.
A read error that lasts through the command is indistinguishable from a bad sector, and counts as one.

**Cost.** A corrupt replica is read once up to its defect, and that part again every 30 s. A server that can never open a replica must be stopped and declared lost, unless the replica is repaired.

**Test.** `TransientDiskErrorScenarioTest`.
