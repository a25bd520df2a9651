# What broke at each size

All machines were VMs whose traffic crosses user-space tunnels. Each server had 6,667 rows/s from 4,000 clients unless stated.

## 12 servers, 2 cores each

80,000 rows/s with no error, at 14,609 rows per CPU second, but a p99 of 1.2 s. The tunnels took 0.7 core and the host another
0.3, so the slowest VM saturated.

| What broke | Cause | Change |
|---|---|---|
| 540 switches to a spare in 135 s, each of which added load | A fixed 30 ms allowance, on machines that are often 30-60 ms late | An allowance that follows the cluster ([late-replicas.md](late-replicas.md)) |
| Half of the tunnels' CPU | Uncompressed log replication | LZ4 groups ([log-compression.md](log-compression.md)) |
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
([failure-detection.md](failure-detection.md)). These changes were not rerun on saturated machines; at 300 servers, none of four
evictions caused another.

A second run at 200,000 rows/s verified with no wrong answer. It showed that the benchmark's own read-back of a watched server's
puts overloads that server. The full run only delayed the read-back, which was not enough: 6,833 gets timed out. It should be
paced, or run after the load.

## 300 servers

Two cores could not carry the tunnels and the server with any headroom, so each VM got a third core and the server was pinned
to two. The first attempt held 2 million rows/s; [docs/scale.md](../docs/scale.md) has the figures. Starting 405 machines took
five minutes, and the whole run about 500 core-hours, so it was not repeated.

Still open, worst first:

1. **Reading a dead server's log takes 1.2-2.6 s**, against a 0.3 s budget. A 128 MiB log is only six or seven segments, so as
   many holders decompress and send it to 32 new owners, in code that the JIT has never compiled. Profiles on one machine point
   to compilation and page faults. Halving `max-log-size` was the only thing tried at this size. Next: exercise the path at
   start-up, and let both surviving holders serve half of each segment.
2. **Graceful moves cost location requests.** A failover is one map version, but 200 ranges that move back 16 at a time are a
   dozen, and a client fetches the map whenever it meets one. The peak was above three requests per client and second.
3. **Reads can overload a server.** Admission bounds their memory, not their CPU, so 6,700 uncached gets/s on top of the writes
   made one server shed all its ranges.
4. **A saturated client process stalls for seconds** instead of slowing down evenly.
5. One server's log stalled for 1.5 s with no injected fault. Its own log shows only a late peer, and the cause is not known.
