# An election waits for a dead server

**Found by** a model-run reading of the journal and the manual. This is an argument; nothing was run or changed in the code.

**Effect.** If one coordinator is down and another restarts while a server is dead, none becomes active until one of them returns, or `declare-lost`.

**Why the wait cannot be removed.** Coordinator A and server S are silent, B has restarted, and B and C have metadata version 5. Two runs give that state:

1. Version 5 is the latest, and A and S are dead.
2. A and B committed version 6 while C lagged, only S acted on it and saved writes, and B's disk then rolled back.

The second is within the fault model, because only one coordinator lost data. Any rule that elects B or C in the first discards version 6 in the second, and with it
[the writes that only it describes](../../bugs/coordinator/stale-metadata-wins.md). Committing on all three coordinators would exclude the second run, but then any one that is down stops every commit.

**What could be tried.** The argument assumes three coordinators, and does not cover these related limits. None of these was tried.

| Limit | Option |
|---|---|
| The wait itself | Five coordinators with quorums of four tolerate one that is down and one old disk. |
| `declare-lost` applies to the running election only | Store it with the metadata version that it vouches for. An old disk must not make it valid again. |
| Without a quorum, it needs a server's default HTTP port | Accept the coordinators' addresses. |
| A failover during a change of address strands servers | Send the new list to running servers. |
| After a full restart, ranges need a majority of the servers' machines | A minority's clocks may be wrong by any amount, so [its time is unsafe](cluster-time.md). An operator could confirm the time. |
