# Where ranges go while servers catch up

## Servers that are behind

After a restart of 30 machines at `a3f7dc44`, the servers that set the p99 were those that had started to save rows last. They also received more ranges: from 263 to 325, from 201 to 265, from 215 to 273 and from 215 to 279.
The balancer saw their low rates. Its [guard](cpu-pressure.md) compared delays, but a delay omits the rows that wait in clients, and these servers' delays were near the median.
`FileMover` began to copy files within 8 s of the coordinator's start, in both restarts.

A heartbeat now has the age of the oldest row that waits for the server's capacity. From 1 s, the server counts as behind, and it does so for 10 s more, until its ranges' rates are current.

| Decision | Rule | Why |
|---|---|---|
| Balancing | No move to a server that is behind | It has no spare capacity, however the others compare. |
| Shedding, drains and one server's failover | Its backlog counts as its delay, relative to the other servers | A starved server's ranges must go somewhere while all are behind. |
| File moves | None with an owner or a target that recovers ranges, or is behind within 30 s of that | No client waits for them. |

Pausing the balancer while most servers are behind was rejected by reasoning. After a rack's return, the survivors may be the majority, and only moves relieve them.

In the two restarts of `89c605ad`, none of the 20 servers whose samples we have gained a range while it still saved its backlog. That run had milder hosts and other changes, so its times say nothing about this one.
Deferring file moves for any backlog [stopped them during a bulk load](../../bugs/coordinator/bulk-load-stops-file-moves.md).

## Cold code

A server that had restarted 17 s before a rack's loss went from 4 to 139 ranges, and [set the stall](../../measurements/where-time-goes.md#thirty-servers-with-the-learned-capacities).
A process that has had no earlier log and has shed nothing now gets the weight at which a rack's loss doubles its open ranges. It still gets one range of each log.

Leaving out many such servers would overload the others, so those take over at most a tenth of all weight. In `CatchUpPlacementTest`, five of 20 survivors have just restarted:

| Limit | Ranges of a restarted server; of another |
|---|---|
| A fifth | 128; about 357, by subtraction |
| 0.15 | 145; 352 |
| **A tenth** | Under 350 on all |

On 30 machines, `89c605ad` gave the restarted server 14 ranges. It opened them before the five other servers whose logs we read, and its mean write latency was like theirs.
**The rack's loss still stalled writes for 3.4 s,** and for 3.5 s in the run before the change, on harsher hosts. The other survivors had under half a core idle for 3 s, so no spread meets the target of 2 s.

## Restarts

Ranges were already even after racks lost power in turn: 215 on most servers, where the mean was 200. The cost was in reading the logs, because every server read 11 or more.

A server that still has its log but few ranges gets a share only if it registers before the full ones. In one restart, that left 17 servers with about 260 ranges.
Waiting for such servers was not built. Five of the seven were empty because their hosts starved them, and they registered last. The wait would have delayed the others by over a second, and then loaded the slowest machines.
So a rack that returns seconds before a restart of all nodes can still leave the others with 1.5 times the mean load.
