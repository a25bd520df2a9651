# After a power loss, recovery waits for a holder that does not return

**Found by** a model-run reading of the journal and the manual. This is an argument; nothing was run or changed in the code.

**Effect.** If all three holders of an open segment crash and one stays down, the log's ranges stay closed until `declare-lost`.

**Why no safe fix exists.** Holders A and B restart with groups 1 to 5, C is silent, and the coordinator has recorded no later group. Two runs give that state:

1. Group 5 was the last, and C is destroyed.
2. Group 6 was saved, the disks of A and B rolled back, and C is intact but slow to start.

The second is within the fault model, because one replica is intact. Any rule that opens the ranges in the first, after whatever timeout, loses group 6 in the second.
[An earlier rule](../operations/replica-evidence.md) that did not wait for all files lost 50 of 100 saved rows. Only C's file, or an operator who knows that it is gone, separates the runs.
Likewise, if the only running replica acknowledged group 6 but cannot read it, that group may be saved, so opening without it may lose it.

**Scope.** The argument assumes that only three machines learn of a write before its reply, and that two disks may roll back. A fourth synced record of each group would allow one absent machine, at a cost to every write.
Assuming at most one rollback would too, but weakens the fault model. A [clean stop](../operations/clean-stop.md) already avoids the wait.
