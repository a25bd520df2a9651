# The loss of a rack

## Problem

On 30 machines in three racks, cutting off one rack with the active coordinator stopped all writes for 3 s and stalled some for 19 s.
`RackLossScenarioTest` reproduced it with the production timeouts. It had three causes:

- With exactly three racks, every spare had a replica in the lost one, and a new spare needs a coordinator.
- A third of the servers counted as an outage, with a grace period of 10 s.
- A standby waited 2.5 s for a silent leader, and loaded the metadata only after the election.

| Simulated, three seeds | Before | After |
|---|---|---|
| Rack and active coordinator cut off: longest stall of other ranges | 12.2 to 12.6 s | 0.07 s |
| The same: the rack's ranges | 12.1 to 12.5 s | 1.8 to 2.7 s |
| The same: location requests of a client | 6 to 15 | 2 or 3 |
| No coordinator for 12 s: other ranges; the rack's ranges | 24.4; 24.4 to 25.0 s | 0.07; 14.5 s |

The changes to spares and evictions were measured only together. In the last row the first figure is due to the spares alone, because
nothing is evicted without a coordinator. The simulated election takes about 1 s at most, and the logs are short. With all coordinators
paused for 2.5 s, as long as a real failover, the rack's ranges stalled for 4.3 to 4.4 s with 3 or 4 location requests (six seeds).
That misses the target of 4 s: a new term still waits 1.5 s for heartbeats.

## On busy machines

With the changes below, puts still stalled for 10 to 13 s on 30 machines under the fleet load. Only the first 2.3 s were the failover itself.

| Seconds after the cut, at `1bf5edce` | Event |
|---|---|
| 0.3 to 0.5 | The logs are on spares outside the rack. |
| 1.3 | A new coordinator is active. |
| 2.2 | One transaction evicts the rack. |
| 2.3 | All logs are fenced, so every range takes puts. |
| 8 to 9 | The logs have been read. |
| 15 to 23 | The replays are flushed. |

The rest was saturation: a survivor's JVM got 1.2 cores, and its event loop 0.37. Counting its requests by method showed that they multiplied.

| Load on one survivor | Change |
|---|---|
| Up to 4,300 empty credit responses a second, and an avalanche of credit requests | See [flow control](../server/flow-control.md#credits-that-caused-the-overload). |
| Paced flushes, and those that release degraded segments, beside the replays | They wait while the server replays. Flushes that a limit requires continue, so the log grows by a quarter at most. |
| 2.7 location requests per client when the rack returned | A poll for evictions ignores the return of an evicted server. |

| One run each; other changes also landed | Puts; counters; other ranges, s | Saved in 10 s | Location requests |
|---|---|---|---|
| `1bf5edce` | 10.2; 17.0; 10.5 | 72% | 6.9 |
| `facf5ed9`: flushes wait, replay flushes go first, reads are held | 6.8; 15.6; 7.2 | 80% | 4.3 |
| `d417ff68`: the changes to credits; empty responses fell from 438,000 to 35,000 | 6.8; 12.8; 6.1 | 87% | 4.9 |

The targets of 4, 8 and 1 s and 90% are missed. Two causes are known:

- The backlog arrives while the credit limit is at its minimum of 2 MiB and the loop runs ten times a second. A credit's round trip then takes a second,
  so the slower servers take 2 MB/s instead of 8, and their windows close.
- Some other ranges stall for nearly 4 s from the cut itself. They are probably being moved, which needs a flush and a coordinator.

A fixed pause of flushes was rejected by reasoning: `reprotectDelayNanos` is one, and ended after 5 s of a replay of 15 s.

The timeout of 1.5 s after a server's return was to be removed, and stays. In one second after a restart of all nodes, 23 pings and 46 probes of healthy servers
timed out, so 600 ms might have evicted them. Using the 6 s that follow an eviction would let one flapping server slow every failover.

## Spares

For each remote rack, one spare excludes it. These simpler variants were rejected by reasoning, and not built:

| Variant | Defect |
|---|---|
| Treat that spare like any other | Ordinary rolls would put groups on two racks. |
| Avoid the rack of any late replica | Replicas are often late on busy machines, with the same result. |
| Let the suspicion of a rack expire | The log would return to the rack, and have no spare left to leave it again. |
| Exclude the other rack of two | The spare would lie in the owner's rack, and block recovery after that rack's loss. |

## Files in one rack

Avoiding silent racks had a defect: a server in the rack that is cut off finds all *other* racks silent, and placed three replicas in its own.
Nothing reported or moved them. After a partition of 1 s and a successful `wait-replicated`, that rack's loss left 12 of 36 ranges unavailable.

`Topology` now gives servers and the coordinator the same two numbers. A new file needs two racks while two have a server that is neither evicted
nor leaving; no suspicion lowers this. A file with data should span every rack with an active server that has space, up to three.

| Decision | Rejected by reasoning |
|---|---|
| The third rack stays a preference | Requiring it brings back the stall above. |
| Repair starts only when a new run would span more racks | Otherwise each copy lands on two racks again while the third is silent. |
| The manifest marks a segment as used | Counting only sealed segments misses an idle log's current one; counting all includes the intended two-rack spares. |
| The coordinator counts files by copyset, incrementally | The gauges are updated on every tick, and a scan of all files is too long a step. |

The cost is that a run which was written beside a late rack is written once more, at the repair rate.

The minimum broke two-rack clusters, which 350 seeds did not show and a scripted test did. With racks of four servers and one, a failed disk, a hung
disk or a blocked peer port on the single server stalled every log until the delivery timeout: it still sent heartbeats, and many stalled logs count as an outage.
Owners now report that they can use no other rack, and the coordinator evicts the smaller side. It also refuses that process's registration during its
quarantine, because a server with a blocked peer port would return at once. A full disk there fills the cluster instead, since the server still works.
The first rule also fired when the largest of three racks was cut off. With racks of 4, 2 and 2 it evicted the four healthy servers, whose logs had left that rack,
and their 19 ranges were unavailable on real processes. Servers that can store files by themselves now stay.

A hung disk then escaped in seed 3000571 at `0e9f8bb6`. Sampling each log showed why: its calls timed out every 2.9 s, each failure expired after that seed's
`avoidNanos` of 1.4 s, and the server had no label, so it was never a silent rack (a scripted test with a label had passed). So no log was blocked for a whole RPC timeout. A window of two timeouts
would only have tied two settings together. Clearing a failure when a file is created would miss a path that loses only large frames. A failure now counts until the log has
committed a group, or waits for nothing but a coordinator. With that change enabled from the fault onward, the same execution evicts the server after 5 s.

The simulation finds the original defect on 16 of 40 seeds, and a missing report on 10 of 40.

## Spares for a dead server

While a dead server cannot be evicted, a log retries its spares ten times a second. Each attempt created files on the survivors, whose deletion
overtook the creation and was ignored. Now a deletion cancels a pending creation, and a server that failed is asked before the others, so a retry
costs them no file. Abandoned spares stay on disk until a coordinator returns, so those with a pending registration count against the pool's limit.

| A survivor's directory on real processes, MiB | Before | After |
|---|---|---|
| One of three servers killed | 708 after 2 s; 155 more a second | 97, constant for 10 s |
| One of four killed, no coordinator | 137 and 274 after 2 s | 233, constant from 4 to 10 s |

## Eviction

The only rack without heartbeats counts as one fault. The last rack to return from a restart looks the same, so half of all servers must
have run without interruption for the grace period. Witnesses now come from other racks, because a lost rack's servers become overdue one by one.

## Coordinator failover

A follower now leaves a silent leader after 0.75 s. ZooKeeper's `syncLimit` stays at 2.5 s, because it also bounds a follower's sync.
The cost is an election after a pause of the leader above about 0.7 s. Each standby also indexes its own replica during the election. The winner
uses the result only if its entries equal the term's verified entries, so the rules of [metadata-verification.md](../coordinator/metadata-verification.md) are unchanged.

`FleetLoad` with 300 servers and 60,000 ranges, alternating runs, on 32 shared cores with a load average of 30 to 66:

| From the signal to an active successor, s | Before | After |
|---|---|---|
| SIGKILL | 3.2, 3.8, 4.3 | 2.0, 2.8, 3.1 |
| SIGSTOP | 5.4, 5.0, 5.0 | 2.5, 2.4, 2.3 |
| Of these, loading after the term is claimed | 1.4 to 2.2 | 0.3 to 0.9 |

No failover caused an eviction, and none met the target of 2 s. With the preload alone, loading still took 0.7 to 1.7 s after the claim. We
had blamed cold code, but the load added routes one at a time, so the map copied its index about 40 times. It now applies one sorted update.
ZooKeeper's snapshot before it leads (0.6 s here) and both digest verifications remain.
