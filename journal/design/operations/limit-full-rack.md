# A full rack fails writes, and a full disk stops a coordinator

**Found by** a model-run reading of the journal and the manual. This is an argument; nothing was run or changed in the code.

**One rack of two is full, and all writes fail.** No safe fix exists. A write survives the loss of either rack only if both store it, and one has no space.
Accepting it would put all three replicas in one rack; [such files](../failover/rack-loss.md#files-in-one-rack) once left 12 of 36 ranges unavailable. So `Topology.getMinRackCount` stays 2,
and the write fails with an explicit error.

**Of three racks, the smallest fills first.** A file with one replica, or three of nine shards, in each rack takes the same space in all three. Placement by free space is possible for replicated files,
but puts two replicas in one rack, whose loss then leaves one. It was not tried. Once a rack is full, new files use the other two.

**A coordinator exits if its disk is full.** It must not acknowledge metadata that it cannot store, so it cannot count towards a quorum either way. The other two continue.
The exit itself is avoidable: it could wait for space and rejoin, or keep a preallocated reserve. Neither was tried.
