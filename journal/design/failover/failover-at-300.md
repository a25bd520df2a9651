# Where a rack's loss spent 12 s on 300 servers

## Problem

At `3f5ac55d`, a new owner read a closed log in 1.9 s, yet the median write was fast again only 12 s after a rack of 100 was cut off, and four increments failed.
The table comes from the logs and thread samples of all machines in that run. Times are seconds of the load, over the new owners.

| Step | Half | 90% | Last | Where the time went |
|---|---|---|---|---|
| The partition reaches all machines | | | 189.5 to about 192 | Survivors' logs switched segments 1,300 times until second 194, and waited for new spares. |
| Evictions commit | 192.4 | 192.9 | 192.9 | Three batches, of 26, 40 and 34 logs, at 191.6, 192.4 and 192.9 |
| Owners of the later batches have their assignments | **195.1** | 195.6 | 196.1 | The map's referrals waited for commits. |
| Fences end | 195.4 | 195.9 | | |
| Log reads end | 196.6 | 197.4 | | |
| All of an owner's ranges are replayed | 197.1 | 199.5 | | |
| They are open | **199.5** | 202.6 | 204.5 | One commit, and the pending records |
| The median write takes 100 ms | 204 | | | The survivors had no idle core. A quarter of them had gained at most 25 ranges and half of them over 130, so the balancer then moved about 5,000. |

So the recovery itself took 2 s, and **waiting for the coordinator took 5 s.** Two servers were last. One had been emptied by shedding, took 362 ranges with 33 to 51% of its CPU withheld, and was evicted at second 218.
The other received 64 ranges from the balancer, lost half of its CPU, and was evicted at 216. All four increments failed on servers that were then opening its ranges.

## The latency of a commit

From an owner's last replay to its last open is one commit, after the one that it has outstanding. That took 0.03 s on 30 servers. On 300, the median was **0.2 to 2.4 s at single evictions**, throughout the run, and 2 to 4.5 s after the rack's loss.
Fences, spares and releases wait as long. We infer that this caused the long stalls of puts after one server's loss, and the evictions for `SHED_TIMEOUT`.
The active coordinator had two cores. Its loop ran for 44% of the time and waited for a core for most of the rest.

| Change | Gain by itself |
|---|---|
| [No later commit delays a rack's assignments.](../coordinator/map-distribution.md#a-racks-loss-when-commits-are-slow) | 0.8 to 1.1 s in a model whose commits take 0.6 s |
| Commits get up to a third of a saturated loop instead of an eighth. Every second turn goes to a log with opening ranges or a release. | **Not shown.** See below. |
| An open does not change the tag of its owner's assignments, so no list is built or sent for it. | Not measured |
| A commit waits for as long as its coordinator answers keep-alives. After 3 s it used to close the connection, and was repeated together with the watch. | Not measured |

`FleetLoad` ran two sets of coordinators at once, with 300 servers and three runs for each range. Both active loops shared one core with some busy loops, on a machine with a load average of 80.

| Busy loops | Commits a second, of 300: an eighth; a third | One server's ranges open again after, s |
|---|---|---|
| 2 | 300; 300 | 1.6; 1.5 |
| 4 | 140 to 350; **120 to 200** | 5.6; 3.8 |
| 8, or 3 with 20 moves a second | Under 40 for both, with latencies over 10 s | Not reached |

The guess was that the time slice limits the commits. In this load it does not, because a slice only yields to work that is waiting, and heartbeats alone leave enough.
The second row's loss came at least in part from the search for an urgent commit, which took 13% of the loop and now takes a flag. We did not get a clean pair after that. **A coordinator of 300 servers needs a whole core for its loop.**

## The next run on 300 servers

`0589eb3d` has these changes, smaller routes and a new health policy. Its active coordinator had four cores, and its hosts withheld half as much, so it isolates none of them. No write failed.

| A rack is cut off, s | `3f5ac55d` | `0589eb3d` |
|---|---|---|
| From an eviction until the median owner fences | 0.05, and 2.2 to 2.7 in the later batches | Under 0.1, and 0.4 in one of eleven batches |
| From an owner's last replay to its last open, median: at single evictions; after the rack | 0.2 to 2.4; 2 to 4.5 | 0.04 to 0.13; 0.23 |
| From the first to the last eviction | 1.3 | 3.9 |
| From the last eviction to the last open | 11.5 | 2.1 |
| The median generator's longest stall | 19.7 | 8.2 |

The median owner's longest steps were then 0.25 s for a fence, 0.89 for the read, 0.17 for session memory, 0.32 for opening the store, 0.11 for the replay and 0.26 for the tail. Two of them were needless waits:

- A reservation of free session memory waited for the next iteration of the loop. It is now granted at once.
- Stores open during the read while the session pool is under a quarter full. The loan to the replay pool lowers that pool's limit by 39%, so a rack's checkpoints probably did not fit. The quarter now refers to its capacity.

Neither is measured. Together they can save at most those 0.5 s.

## Cold counters: one round in each iteration

`LoadScheduler` started one range's round in each task, and a task that resubmits itself runs once in each iteration of the loop. A saturated server has 3 to 10 iterations a second, and up to 133 ranges with counters or appends.
On a restarted server that shared its core with two busy loops, the count of rounds rose exactly as the count of iterations did, by 8 to 26 in each 2 s. That is the cause of the failures with "a run read is slow" after a restart, and probably of the four increments.

The scheduler now starts rounds for a time slice. In `LoadTest`, 100 ranges start theirs in one iteration. Of three restarts on 30 machines since, one failed no write. In the others, nearly all listed failures were puts on the slowest servers, and one named a slow run read.

Gets had a limit of the same kind, their read slots, which now grow with the iteration. In one restart, every slow get that was issued over 28 s ended in the same second, when its server's backlog of writes had ended, and 53 failed.
In the first run with more slots none failed, on harsher hosts.

## Thirty servers

| Fault | What the logs show |
|---|---|
| One power cut | Owners fence 20 ms after the eviction, read for 0.2 s and open after 0.3 s. In one run the fault's own seconds had stalls of 0.49 s for puts, 0.72 s for counters and 0.18 s for other ranges. The reported 1.5 s came from a slow server, later in the same watch. |
| A rack | All ranges are open 2 to 2.7 s after the first eviction. The stalls of 3 to 5 s end when the slowest survivor has saved its backlog. The survivors use all of their two cores for 5 to 10 s. |
| Power cut on all | Ranges are open 6 to 8 s after the start command. The median server then saves 2.4 times its normal rate, and has caught up 9 s later. The p99 follows three or four machines with slower processors, to which the balancer also moved up to 80 ranges, because a server that is behind reports few rows. |

## What stands in the way

1. **A restart is bound by CPU, and its profile is flat.** In the first 14 s of a local restart, the two compilers took 35 to 40% of a server's CPU. The write scheduler had 14% of the loop in the first 6 s; connections, maps, checkpoints and the indexes of runs had the rest, none above a seventh.
   The profiler's option disabled the [class archive](../runtime/cold-start.md), so a further eighth went to loading classes, which a usual restart saves.
2. **The default client admits more cold increments than a slow disk loads in time** (`ColdCounterScenarioTest`). That server has `memory=256MiB` and reads of 60 to 120 ms. It loads 833 cells in a round of 3.8 s, and needs 3.6 times that rate.

   | Option | Why it was not built |
   |---|---|
   | A larger share of the load memory for one range | It passes only because a round then reads this whole table. A larger table fails as before. |
   | Block the writer | The range counts as stalled, and `FAIL_STALLED` promises not to block for such a range. The client would have to refuse a burst of increments before any reply. |
   | `BLOCK` | It fails too, with 14,130 of 20,000: its first MiB is about 5,800 increments, or 26 s of this server. A smaller one slows every bulk load that leaves a server idle. |
3. **A range with pending records leaves its owner only with the whole log** (`UnopenedRangeScenarioTest`). Another owner would have to read an open log, whose later segments would stay pinned while the range opens nowhere, or take the records over in a commit of two servers.
   Both need a new stored state. The failover that they would save takes about a second.
