# What broke at each size

All machines were VMs whose traffic crosses user-space tunnels. Each server had 6,667 rows/s from 4,000 clients unless stated.

## 12 servers, 2 cores each

80,000 rows/s with no error, at 14,609 rows per CPU second, but a p99 of 1.2 s. The tunnels took 0.7 core and the host another
0.3, so the slowest VM saturated.

| What broke | Cause | Change |
|---|---|---|
| 540 switches to a spare in 135 s, each of which added load | A fixed 30 ms allowance, on machines that are often 30-60 ms late | An allowance that follows the cluster ([late-replicas.md](../design/log/late-replicas.md)) |
| Half of the tunnels' CPU | Uncompressed log replication | LZ4 groups ([log-compression.md](../design/log/log-compression.md)) |
| **No coordinator started after a power loss on all nodes** | ZooKeeper never syncs its first snapshot, and refuses to load a log without one | `DurableSnapLog` |

The last one had passed every SIGKILL test and every simulation, since the simulator replaces ZooKeeper. With the fix, the same
test (one server's power, then all nodes', under load) passed the history checker, and 1.28 million puts were read back.

## 48 servers, 2 cores each

280,000 rows/s ran with a p99 of about 300 ms on VMs that were 97% busy. Then one server lost power, and **27 more evictions
followed** in 90 s. Recovery traffic made healthy servers miss their heartbeats, each eviction started another recovery, and some
writes reached their 30 s deadline.

The wrong assumption was that a false suspicion is cheap because fencing makes it safe. It is safe, but it costs a recovery just
when there is no capacity for one. Now a server that falls silent within 9 s after an eviction has 6 s instead of 1.5 s, as
has one that was already slow, and a slow server sheds ranges instead of being evicted
([failure-detection.md](../design/failover/failure-detection.md)). These changes were not rerun on saturated machines; at 300 servers, none of four
evictions caused another.

A second run at 200,000 rows/s verified with no wrong answer. It showed that the benchmark's own read-back of a watched server's
puts overloads that server. The full run only delayed the read-back, which was not enough: 6,833 gets timed out. It should be
paced, or run after the load.

## 300 servers

Two cores could not carry the tunnels and the server with any headroom, so each VM got a third core and the server was pinned
to two. The first attempt held 2 million rows/s; [docs/reference/scale.md](earlier-scale-runs.md) has the figures. Starting 405 machines took
five minutes, and the whole run about 500 core-hours, so it was not repeated.

It left five problems:

| What broke | Change |
|---|---|
| Reading a dead server's log took 1.2-2.6 s | See below, and [failover-latency.md](../design/failover/failover-latency.md) |
| Ranges that moved back cost over three location requests per client and second | A refusal names the new owner ([moves-and-locations.md](../design/client/moves-and-locations.md)) |
| 6,700 uncached gets/s made one server shed all its ranges | Reads are admitted by CPU ([read-admission.md](../design/server/read-admission.md)), and the read-back is paced |
| A saturated client process stalled for seconds | One request in flight for each server while replies are slow, and more generator VMs |
| One server's log stalled for 1.5 s with no injected fault | None; the cause is not known |

## 100 servers

The changes above ran on a third of the fleet, because the full one costs 500 core-hours. No generator saturated: their median p99 ranged
from 51 to 115 ms. Every check completed, and there was no unplanned eviction.

Failover did not improve, although the same code stalls for 1.0 s on one quiet machine and for 1.2 to 2.0 s on 12 of these VMs. Reading the log
took 1.2 to 4.1 s, with twice the log of the full run. The slowest readers were mostly the owners with 11 ranges instead of 5. We take them to be
the eight servers that hold the dead one's runs, which also serve its log to all 32 owners, and their own ranges.

A new owner asked a second holder after 0.8 s without a page, and nearly every read took longer than that. So a busy holder doubled the work.
Two runs of each variant on 36 servers (one of the second), with two kills in each run:

| Variant | Stall after the first kill, s | After the second | Others' p99 over 3 s of the first, ms |
|---|---|---|---|
| As at 100 servers | 3.5, 3.4 | 2.0, 1.8 | 1,245, 688 |
| Flushes at normal priority | 3.4 | 2.4 | 1,376 |
| `lateRunNanos` tripled, which delays that hedge and the lateness of run writes | 2.9, 2.9 | 2.2, 2.0 | 721, 688 |
| Chosen: only the hedge, after 2.4 s | 2.2, 2.2 | 1.9, 1.3 | 475, 557 |

The chosen variant ran last, not alternately, and has not run on more than 36 servers. It costs 1.6 s more when a holder stalls in the middle of a
recovery. Spreading a log over more holders is the next step.

## Thirty minutes of ingest

Four servers with the default 1.5 GiB each, and 4,000 clients at 26,667 rows/s, all on one 8-core VM, at commit `2f5b883`:
`bench --ramp 20 --warm-up 30 --duration 1800 --time-to-live 120`. There was no error and no wrong answer in 49 million rows.
Write p99 was 3.1 ms overall. Nodes were sampled every 30 s.

| Highest value of any node, in minutes | 1-5 | 6-10 | 11-15 | 16-20 | 21-25 | 26-30 |
|---|---|---|---|---|---|---|
| A server's resident memory, MiB | 955 | 960 | 960 | 961 | 966 | 967 |
| Descriptors | 4,158 | 4,157 | 4,157 | 4,157 | 4,162 | 4,159 |
| Log replicas, MiB | 496 | 488 | 488 | 496 | 536 | 488 |
| Run replicas, MiB | 1,098 | 1,118 | 1,143 | 1,149 | 1,141 | 1,157 |
| Compaction backlog, bytes | 0 | 0 | 0 | 0 | 0 | 0 |
| A coordinator's directory, MiB | 4.9 | 9.5 | 11.6 | 11.8 | 11.3 | 11.4 |
| Write p99 of one second, ms | 18 | 24 | 14 | 13 | 30 | 20 |

A coordinator keeps three snapshots, each followed by a log of four times its size plus at most 2 MiB. For each 1 KB row, the servers
together wrote 2.8 KB: 1.4 KB of log and 1.4 KB of runs, three replicas included. With so short a time to
live, runs of puts expire before they are compacted; [storage](../../docs/internals/storage.md) describes longer retention.
