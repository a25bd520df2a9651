# Where the time goes at full size

## The questions that need separate machines

1. On 300 servers, 1a56ca9f had a p99 of 1.1 s without a fault. The link to the CPU that the hosts withheld is only inferred. Which servers are last, and why? One machine cannot show 1.2 million connections, or 300 independent hosts.
2. A 30-server run comes first. It checks the scripts, and finds the smallest generators that do not limit the load.

## Commit 72060568 on 300 servers

One run: 300 servers, 60,000 ranges, 4,000 clients in 150 generators, and a time to live of 30 days on a new cluster. It saved 370 million rows, 2,000,021 a second, with no failed write and no wrong answer.
Each server is pinned to 2 cores of a 3-core VM on shared hosts. The VM's network runs in user space on the same cores. A probe wrote to each server twice a second without a linger.
`benchmark/machines` has the scripts. The load options were `--time-to-live 2592000 --ramp 70 --warm-up 20 --duration 130 --sample-fraction 0.0015 --verify-delay 10`.

"Half", "90%" and "Last" are over the machines, or over the requests where a row says so. The steady phase is seconds 90 to 125.

| Phase | Limit | Half | 90% | Last | Where the time went, up to 90% | Why the last were last |
|---|---|---|---|---|---|---|
| One write, by request | 7 ms | 23 ms | 89 ms | p99 325 ms; slowest 6.5 s | The mean inside the median server is 22 ms, in which it waits for its group and its slower follower | Starved machines; see below |
| One write of the load, beyond the linger | 0 | | | The median second's p99 is 721 ms; longest stall 9.7 s | The median generator's p99 is 311 ms | The same, and starved generators |
| Server CPU for a row | 40 µs | 61 µs | 75 µs | 111 µs | Of the median VM's 3 cores: 0.28 computing in Java, 0.14 in Java's system calls, **1.01 sending** in the VM's network, 0.12 idle with disk I/O pending, 0.21 withheld by the host, 1.19 idle | Compiling took twice the median's time; processors also differ by up to 2x |
| One server's power cut: detection | 0.2 s | | | 0.6 s | A timer | |
| The same: from the eviction until a new owner has opened its ranges (32 owners) | 0.1 s | 0.88 s | 1.12 s | 1.95 s | **Waiting for the log's holders 530 ms**, fence 170, flush 107, opening 46, replay 35 | The longest flush took 809 ms |
| A rack of 100 is cut off: from the first to the last eviction | 4 s | 1.2 s | 7.0 s | 9.1 s | Waiting: after 52 evictions, the limit on missing servers held the rest for 3.3 s | The partition took 4 s to reach all machines |
| The same: from the first eviction until a new owner has opened its ranges (189 owners) | 5 s | 12.7 s | 15.2 s | 20.8 s | Waiting for evictions, then **for log reads 3.8 s**, fences 1.5, flushes 1.1, opening 0.8, replay 0.3 | The longest log read took 13.7 s |

### How the limits were counted

- **A write** needs a round trip to the owner and one to its followers, at 3 ms each here, and a sync of under 1 ms. The server may also hold a lingered write for part of its linger, which costs its client nothing.
- **CPU** is the roofline on TCP at day 30: 25,000 rows per CPU second, of which sockets take about a third. The table has the 294 servers that kept their load.
- **Detection** must exceed the longest garbage collection (129 ms in earlier runs) and one heartbeat.
- **One server's recovery** moved 92 MB, 2.9 MB to each owner. Six round trips and two commits take about 50 ms, and the replay that we measured 35 ms.
- **A rack's recovery** cannot end before the partition is complete, after 4 s. It moved 8.8 GB, 46 MB to each owner, which take about 0.6 s to replay at the single server's rate.

### The tail is a continuum of starved machines

| CPU that the host withheld | Servers | Probe p50, ms | Probe p99, ms | Mean inside the server, ms |
|---|---|---|---|---|
| Under 5% | 113 | 19 | 132 | 19 |
| 5 to 15% | 107 | 22 | 161 | 21 |
| 15 to 30% | 52 | 33 | 308 | 31 |
| 30 to 45% | 19 | 69 | 592 | 64 |
| Over 45% | 7 | 185 | 4,863 | 129 |

- **Our guess of "a few starved servers" was half wrong.** Without the worst 3, 10, 30 and 60 servers, the probe's p99 would be 292, 211, 166 and 144 ms. The few cause the stalls of many seconds, but a p99 of 150 ms needs a fifth of the fleet relieved.
- **Shedding works, and came 30 s late.** One server took 700 ms with 206 ranges, 200 ms with 66, and 30 to 60 ms with 50, while its host withheld 55%.
- **Starved VMs drop packets below the socket**, up to 2.6%. TCP then doubles its timeout, so single connections wait for 10 s while the server measures 0.7 s.
- **Running servers were evicted eight times** in 255 s.
- Servers on idle hosts also had a p99 of 132 ms. We infer that they wait for followers on other hosts; the probe's own machines add to it.

### What follows

The machines were not busy with our code: it took a seventh of their cores. So the order is to spread the slow machines' work (range counts and followers), to change how a recovery waits (log reads, and the limit on evictions), and to send fewer packets.

### The generators

The 30-server run used six generators of 8 cores. Its hosts withheld up to 38% from two of them, whose network then dropped packets: one had stalls of 14 s, and one failed 25 writes during the ramp. One large generator can thus set a run's tail, and the full run used 150 of 3 cores.

## The next question

Do the new recovery, the shedding from slow servers and the shorter silence timeout hold on machines whose hosts withhold CPU, or do they evict running servers? Pauses on one machine do not reproduce those hosts. Thirty servers answer that.

After those changes, the full size must run again. Does shedding cut the tail when a fifth of the fleet is slow, or does it only add moves? Can the coordinator take 2,400 heartbeats a second? Thirty servers show neither.

## Commit a1b8e942 on 300 servers

The same load and faults, with shedding, followers from the faster half, and ranges that open before their flush. It saved 370 million rows with no wrong answer, but **5,072 writes failed** during the rack's loss.
The runs are not a controlled pair. These hosts withheld less CPU (3.5% from the median server and 19% at 90%, against 7% and 28%), and these machines used CUBIC instead of BBR.

| Phase | Limit | Half | 90% | Last | Where the time went, up to 90% | Why the last were last |
|---|---|---|---|---|---|---|
| One write, by request | 7 ms | 20 ms | 38 ms | p99 98 ms; slowest 0.66 s | The mean inside the median server is 13 ms | Starved machines, while they shed load |
| One write of the load: each generator's median p99, beyond the linger | 0 | 86 ms | 148 ms | 1,180 ms | | Starved generators. They set the whole load's median p99, **508 ms** |
| Server CPU for a row | 40 µs | 61 µs | 73 µs | 89 µs | Of the median VM's 3 cores: 0.29 computing, 0.14 in system calls, **1.09 sending** in the VM's network, 0.11 idle with disk I/O pending, 0.10 withheld, 1.19 idle | Not separated |
| One server's pause: from the eviction to the last open (32 owners) | 0.1 s | 0.61 s | 0.69 s | 0.89 s | **Waiting for the log's holders 527 ms**, beside a fence of 63; tail 18, replay 16 | The longest log read took 644 ms |
| One server's power cut: the same | 0.1 s | 0.52 s | 0.69 s | 0.76 s | | |
| The same: each generator's longest stall of its puts | 0.3 s | 1.13 s | 1.31 s | 8.2 s | Detection, then the fence, then the clients' map | Probably a starved generator |
| A rack of 100 is cut off: from the first to the last eviction | The partition's spread | 0.6 s | 1.5 s | 1.5 s | | |
| The same: from the first eviction to the last open (152 owners) | 5 s | 8.1 s | 12.6 s | 13.9 s | **Log reads 3.9 s**, fences 0.7, tails 0.7, opening 0.6, replay 0.3. The survivors were busy: 1.12 cores in Java, 0.32 of them compiling, and 1.12 in the network. Their event loops ran 39% of the time, and waited for a core 46% | The longest log read took 10 s |
| The same: each generator's longest stall | 5 s | 19.8 s | 22.7 s | 31 s | The partition took 5.5 s to apply. After the recovery came two more evictions of survivors, whose log reads took up to 15 s | Two generators had no idle CPU, and retransmitted 4 to 6% of their segments. They failed all 5,072 writes |

| CPU that the host withheld | Servers | Probe p99, ms | Before |
|---|---|---|---|
| Under 5% | 181 | 57 | 132 |
| 5 to 15% | 74 | 93 | 161 |
| 15 to 30% | 24 | 194 | 308 |
| 30 to 45% | 8 | 493 | 592 |

- **Servers on equally starved hosts are faster than before**, and the median generator's slowest write without a fault fell from 8.4 to 1.1 s. That second is about the stall of an eviction: running servers were evicted 12 times.
- **The load's p99 now measures the generators.** Fourteen of 150 had a median p99 above 150 ms, against all 150 before. Judging the target of 150 ms needs generators with more spare CPU.
- **A rack's loss did not get shorter for clients:** 19.8 s for the median generator, against 20.5 s. The evictions are prompt now, so all log reads compete at once, on machines without spare CPU.
- **The coordinator's event loop rose from 0.48 to 0.70 cores.**

### Thirty servers

Two runs had a time to live of 240 s and 20 generators of 3 cores. The hosts withheld 8% from the median server, and up to 54 and 44% from a generator. Cells are the longest stalls in seconds, for puts, for counters and reads, and for other ranges. Parentheses have those of the ten least starved generators.

| Fault | 3e37ccf2 | c1ba1e21 | Target |
|---|---|---|---|
| One power cut | 1.9; 1.7; 1.4 (0.9; 1.4; 1.0) | 2.2; 2.2; 1.8 (0.85; 1.01; 0.49) | 0.5; 1; 0.4 |
| One pause | 7.1; 10.1; 2.1 | Not comparable: the server had shed all but 9 ranges | 0.5; 1; 0.4 |
| A rack is cut off | 2.9; 9.0; 1.8 | 2.7; 7.4; 2.8 (2.6; 6.7; 2.6) | 2; 4; 1 |
| Power cut on all | 27,073 failed writes | 8 failed writes; the p99 was still above 500 ms after 35 s | None; 20 s |

The first run found that an earlier eviction lengthened the next server's silence timeout to 6 s, and that five running servers were evicted in 100 s. Both were corrected before the second, which evicted one.
Running the optimizing compiler at the lowest priority on half of the servers moved their median last open after the restart from 11 to 9 s. That is within the noise, so we dropped the idea.

### What stood in the way

1. **The read of a closed log** is 0.5 s of one server's recovery of 0.6 s, and half of a rack's. It is nearly equal on all new owners, which wait for the same holders' scans.
2. **Survivors of a rack have no spare CPU on these VMs**, where the network takes as much as Java, and the compiler a quarter of Java's share.
3. **CPU for a row has not changed at this shape:** 61 µs in both runs. The profile is [flat](../design/runtime/foreground-cpu.md).

## The questions after datagrams and pipelined recovery

1. Do datagrams lower the CPU of a real network path, and how many does a starved machine drop? Loopback has no driver and loses none.
2. Does a recovery get shorter once its steps no longer wait for whole iterations of a saturated loop? One machine does not have the VMs' round trips or their cost of sending.
3. A rack's loss stalled for 15 s after that change. Is the cause shedding, datagrams or the hosts? Variants on the same machines separate them.
4. The hosts differ too much between clusters. How do the stalls compare with those of 1a56ca9f when both alternate on the same machines?
5. At full size: do the late map answers still fail writes in a rack's loss, do datagrams hold with 1.2 million pairs of client and server, and what does the coordinator's loop use now?

## Thirty servers: two regressions that one machine hid

Cells are the longest stalls in seconds, for puts, for counters and reads, and for other ranges. Each of the first three runs had its own hosts.

| Commit | Withheld: median; 90% | One power cut | A rack is cut off | Failed writes when the racks lose power in turn, and restart 12 s after the first |
|---|---|---|---|---|
| 99a808f5 | 10%; 32% | 1.3; 1.7; 1.5 | 4.9; 7.7; 5.2 | 81,210 |
| b7607f00 | 7%; 29% | 3.8; 4.3; 4.1 | 15.5; 17.3; 18.6 | 600,762 |
| 87d19669 | 15%; 48% | 0.9; 1.9; 2.5 | 12.0; 13.2; 12.0 | 1,079,413 |

We first blamed the second run on shedding alone, which had left 6 of 20 survivors without ranges. A control without shedding, beside the older commit on the same machines, showed a second cause:
the [limit on bursts](../design/server/table-fairness.md) held the writes of slow servers for 15 s. The [spread](../design/failover/even-spread.md) was changed too, but the restart rack by rack has not run since.
Runs on different hosts cannot be compared, so the next ones alternated with 1a56ca9f on one cluster, in this order. All nodes lost power at once, and started 5 s later.

| Commit | Withheld: median; 90% | Median p99, ms | One power cut | A rack is cut off | Failed writes | Rows per CPU second, with the faults |
|---|---|---|---|---|---|---|
| 1a56ca9f | 5%; 28% | 164 | 1.2; 2.0; 1.3 | 2.7; 7.9; 1.9 | 43,374 | 8,301 |
| 42d03483 | 8%; 25% | 217 | 0.9; 1.2; 1.1 | 5.3; 17.5; 4.3 | 0 | 8,168 |
| 1a56ca9f | 3%; 33% | 270 | 3.0; 3.3; 3.3 | 3.9; 9.7; 2.6 | 21 | 8,552 |
| 2d0a8660 | 5%; 23% | 54 | 1.1; 1.1; 0.8 | 5.0; 10.4; 7.2 | 53 | 8,281 |
| 1a56ca9f | 5%; 32% | 217 | 1.3; 2.2; 3.0 | 3.7; 12.2; 4.4 | 0 | 8,542 |
| 354890b8 | 4%; 26% | 66 | 0.9; 1.0; 0.5 | 3.1; 4.8; 3.1 | 0 | 8,312 |
| 3f5ac55d | 4%; 25% | 58 | 0.8; 0.8; 1.2 | 4.8; 14.7; 12.5 | 10 | 8,218 |

One server's loss and the p99 are better than in the release. A rack's ranges open in 1.6 to 2.0 s instead of 4.6 to 4.9 on the median owner, but a [slow survivor](../design/failover/slow-survivors.md) spoils that.
The gain in CPU on loopback does not appear here; see [the threads](cpu-by-thread.md).

## Commit 3f5ac55d on 300 servers

The same load and faults as before, with generators of 4 cores. It saved 370 million rows with no wrong answer, and **4 writes failed**. The hosts withheld 5.5% from the median server, and 20% at 90%.

| Phase | Limit | Half | 90% | Last | Where the time went, up to 90% | Why the last were last |
|---|---|---|---|---|---|---|
| One write, by request | 7 ms | 13 ms | 34 ms | p99 218 ms; slowest 4.4 s | The mean inside the median server is 11 ms | Four servers with idle CPU waited about 4 s. Two others had idle CPU and a p50 of 0.6 to 0.8 s, which suggests a host's network. We did not confirm that they were the followers of those four. |
| One write of the load: each generator's median p99 | 0 | 188 ms | 221 ms | 852 ms | All generators are alike now, so the servers set it | A starved generator |
| Server CPU | 0.27 cores | 0.44 | 0.51 | 0.65 | The median VM, at 7,500 rows/s: 0.30 computing, 0.14 in system calls, **0.92 sending** in the VM's network | All servers together use 127 cores, against 128 before |
| One server's eviction: a new owner's log read | 0.1 s | 0.14-0.31 s | 0.16-0.43 s | 0.62 s | The fence takes 35 to 87 ms, the tail 11 to 20 and the replay 8 to 22 | |
| A rack of 100 is cut off: a new owner's log read (176 owners) | 0.6 s | 1.9 s | 2.8 s | 7.0 s | Beside it, fences 0.4 s, opening 0.3, tails 0.3 and replay 0.15 | Not separated |
| The same: each generator's longest stall | 5 s | 19.7 s | 21.5 s | 29 s | The median write is fast again after 12 s. Survivors were evicted four more times. | The failed writes waited for ranges that were still opening |

- **Log reads take half as long, and the coordinator's loop fell from 0.70 to 0.42 cores.** The late map answers no longer failed writes, although the generators also had one more core.
- **Running servers were evicted about 30 times before the rack's loss, against about 12.** Over the whole run, the cause was `SEVERE_DELAY` or `SHED_TIMEOUT` in 35 cases. The median generator's p99 rose from 86 to 188 ms.
  The two runs had different hosts, so we cannot say how much of that is the stricter shedding.

### What stood in the way

1. **The health policy on noisy hosts.** It sheds about 15 times in three minutes on 30 servers and 92 times on 300. An emptied server looks healthy, so the policy forgets what it had learned when a rack fails.
2. **Counters whose ranges are still opening** are the last to finish after a rack's loss, and cold reads are after a restart.
3. **CPU for a row on real networks has not changed.** Datagrams lower the VM's network from 1.09 to 0.92 cores, but the log commits almost twice as many groups.

## The questions after the learned capacities

1. Does a rack's loss on 30 machines become shorter than in 1a56ca9f once a slow survivor takes a smaller share? Only these hosts have shown the regression, so the commits alternate on one cluster.
2. Does a restart rack by rack still fail writes? It has not run since the spread was changed.
3. At full size: how many running servers does the new policy evict, and does a rack's loss fail a write?

Above 256 machines, their network delays the first packets between two that have been idle for 30 s, by up to seconds. So in every run on 300 servers, a new follower or a log's holder may be slow for a reason that a real network lacks. We did not separate that.

After the first of those runs at full size, a tester changed the deferred assignments, and the datagram timeouts and the coordinators' resignations changed too. Only the full size defers assignments, so it runs again on the final product.

## Thirty servers with the learned capacities

Three single runs on two clusters guided the [policy](../design/failover/cpu-pressure.md). Then 1a56ca9f and 44e55107 alternated on a third, in this order. Stalls are in seconds, for puts, for counters and reads, and for other ranges.
The server that lost power started again 8 s later, and 17 s before the rack was cut off. The last column is the time from the start of all nodes until the p99 stayed under 500 ms.

| Commit | Withheld: median; 90% | Median p99, ms | One power cut | A rack is cut off | Failed writes | Rows per CPU second, with the faults | Restart, s |
|---|---|---|---|---|---|---|---|
| 1a56ca9f | 4%; 26% | 377 | 1.2; 1.8; 2.7 | 3.3; 9.4; 3.7 | 36 | 8,521 | 36 |
| 44e55107 | 5%; 17% | 78 | 0.9; 1.0; 1.0 | 5.0; 4.8; 4.9 | 0 | 8,592 | 28 |
| 1a56ca9f | 4%; 12% | 106 | 1.7; 2.0; 0.9 | 2.8; 9.1; 2.7 | 1 | 8,763 | 34 |
| 44e55107 | 6%; 19% | 94 | 1.0; 0.9; 1.3 | 4.6; 4.0; 4.5 | 0 | 8,612 | 24 |
| 1a56ca9f | 4%; 16% | 61 | 1.7; 2.7; 1.0 | 2.9; 8.0; 2.1 | 30 | 8,588 | 35 |
| 44e55107 | 4%; 9% | 82 | 1.5; 1.0; 1.3 | 4.4; 4.0; 4.2 | 0 | 8,760 | 28 |
| 44e55107, without the single power cut | 4%; 29% | | | 2.9; 3.7; 2.6 | 13,642, with the racks losing power in turn | 8,747 | |

- **The slow survivors are gone, and a cold one is last now.** In the first run of 44e55107, the restarted server went from 4 to 139 ranges. Its event loop then ran for 35 to 50% of the time and waited for a core for the rest, while its compilers took more than half a core. Its row counter passed its backlog 5 s after the cut, when the slowest writes ended. The last row has no such server, and its puts are as fast as the release's.
- The release gives that server as many ranges, and stalls less. We do not know why. Its ranges open 3 s later, and its optimizing compiler has the normal priority; neither was tested.
- The window of the single power cut is 22 s, so it includes unrelated stalls. In the fault's own two seconds, one earlier run had 0.49, 0.72 and 0.18 s, which meets the targets.
- The restart rack by rack failed 369 writes in an earlier run, and up to 1.08 million before the change of the spread. Its outage is 7 s longer than that of the other runs, and a write has 30 s.
- On hosts that withheld 16% from the median server and 50% at 90%, aa06cef8 failed 2,060 writes after the restart of all nodes. The release did not run there.
- **Rows per CPU second equal the release's** in these runs, which are mostly cold code and faults. The client used 110 µs for a row, against 103.

## Commits 0589eb3d and 38002e42 on 300 servers

The same load and faults as before, with coordinators of 4 cores instead of 2. Neither run failed a write or had a wrong answer. They had different hosts, and the second had some older processors.
The results of 16 generators of the first were collected too early for the merged report, so its figures come from the logs of all 150. Parentheses have that run.

| Phase | Limit | Half | 90% | Last | Where the time went, up to 90% | Why the last were last |
|---|---|---|---|---|---|---|
| CPU that the hosts withheld from a server | 0 | 3.2% (2.7) | 16% (15) | 45% (40) | | |
| One write: each server's p99 by the probe | 7 ms | 69 ms (44) | 215 ms (113) | 1,193 ms (679) | The mean inside the median server is 15 ms (11) | Three of the slowest nine were evicted in that window |
| One write of the load: each generator's median p99 | 0 | 74 ms (53) | 98 ms (66) | 819 ms (1,180) | | Nine generators (six) were above 150 ms, and set the whole load's **279 ms** |
| Server CPU | 0.27 cores | 0.48 (0.43) | 0.55 (0.52) | 0.65 (0.68) | The median VM, at 7,900 rows/s: 0.33 computing, 0.15 in system calls, **1.12 sending** in the VM's network | The quantiles are sums of those of user and kernel time |
| One eviction: from it to a new owner's last open | 0.1 s | 0.45 s | 0.64 s | 0.79 s | **The log read 392 ms**, beside a fence of 47; tail 15, replay 10 | The longest log read took 597 ms |
| A power cut: each generator's longest stall of those puts | 0.3 s | 1.1 s (1.4) | 1.3 s (1.8) | 4.2 s (3.3) | Detection, the log read, then the clients' map | Not separated |
| A rack of 100: from the first eviction to a new owner's last open | The partition's spread, and 0.6 s | 5.8 s (5.2) | 7.1 s (5.7) | 9.7 s (6.4) | **The evictions spread over 5.8 s** (4.5), as the partition reached the machines. Log reads took 1.8 s (1.1) | The longest log read took 4.0 s (1.7) |
| The same: each generator's longest stall | 5 s | 9.9 s (8.2) | 10.5 s (8.9) | 17.4 s (10.3) | It was 19.7 s, with [5 s of waits for the coordinator](../design/failover/failover-at-300.md) | Not separated |

Slowness caused 29 evictions (17), and servers shed load 177 times (122). About 30 s after the rack's loss, three survivors (one) were evicted for a stalled log. The coordinator's loop used 0.65 cores (0.57).
It resigned needlessly when the rack returned, as it did in one run on 30 servers.

## What stands in the way

1. **Evictions of starved servers.** There is one every 6 s at full size, and each stalls its ranges for about a second. So no window of 22 s meets the target of 1 s for other ranges.
2. **Cold code.** A restarted server needs more than its two cores while it compiles, which sets the stall after a rack's loss on 30 servers, and the time after a restart of all.
3. **The survivors of a rack have little spare CPU** on these VMs, whose network costs twice as much as the server.
4. **The log read** is still nine tenths of one server's recovery.

## The questions on recovery at full load

One machine has neither these machines' cost of a packet nor hosts that withhold CPU, and both decide how long a backlog lasts.

1. Why did writes stall for up to 22 s when a rack returned, on twelve servers with TLS, change streams and capped disks? Where does a restart's time go there? The same twelve answer that.
2. On thirty servers, does each change to the recovery shorten the stalls after a restart of all nodes, a rack's loss and its return? The final commit then alternates with cb8e53ed on one cluster.
3. Once the smaller runs have improved: how many running servers are evicted among 300, and where does the time go?

## Thirty servers during the work on recovery

Each run has these faults, in seconds of the load: one server loses power at 61 and starts at 69, a rack is cut off from 86 to 104, all nodes lose power at 131 and start at 136, and the racks lose power at 176, 180 and 183 and start at 188.
The options were `--time-to-live 240 --ramp 30 --warm-up 20 --duration 185 --verify-delay 10`, with 20 generators of 3 cores. A pair is for the restart at once, and for the one in turn.
A restart counts from the start command until the median, or the p99 for three seconds in a row, is under 500 ms. A rack's cut has the longest stall of its puts and of the others, in seconds.

These single runs guided the work. Only the last two had the same hosts, so they isolate no change; the design files have what each gains by itself.

| Commit | What it adds | Withheld: median; 90% | Restart: median, s | Restart: p99, s | Failed writes | A rack is cut off |
|---|---|---|---|---|---|---|
| a3f7dc44 | | 4%; 26% | 20, 25 | Over 39, over 44 | 4,278, 63,421 | 3.5; 2.4 |
| 89c605ad | [The catch-up](../design/failover/catch-up.md), [placement](../design/failover/placement-during-catch-up.md) and [chained reads](../design/failover/chained-log-reads.md) | 4%; 7% of two racks | 14, 16 | 27, 29 | 0, 0 | 3.4; 2.4 |
| d5a819f7 | [The order of compilation](../design/runtime/compilation-order.md) in three variants, and [the cost of an eviction](../design/failover/eviction-cost.md) | 5%; 16% | 12, 15 | 21, 26 | 0, 0 | 3.2; 2.8 |
| f1bcb347 | [Paced repairs of racks](../design/failover/rack-return.md), and turns of moves | 3%; 7% | 12, 14 | 24, 21 | 0, 0 | 4.1; 3.0, on starved generators |
| The same | [Paced log reads](../design/failover/chained-log-reads.md), which we removed | 4%; 11% | 14, 16 | 23, 42 | 0, 1 | 5.3; 4.9, likewise |

Then cb8e53ed and 147c1478 alternated on one cluster, in this order. No answer was wrong.

| Commit | Withheld: median; 90% | Median p99, ms | One power cut | A rack is cut off | Its return: longest stall; seconds above 1 s | Restart: median, s | Restart: p99, s | Failed writes | Rows per CPU second, with the faults |
|---|---|---|---|---|---|---|---|---|---|
| cb8e53ed | 4%; 9% | 41 | 0.80; 0.31 | 4.5; 3.1 | 1.8; 5 | 18, 21 | 29, 31 | 0, 3,946 | 7,217 |
| 147c1478 | 4%; 9% | 70 | 1.31; 0.92 | 3.3; 2.3 | 4.7; 16 | 13, 13 | 23, 30 | 0, 0 | 8,086 |
| cb8e53ed | 4%; 8% | 70 | 0.97; 1.40 | 4.2; 3.4 | 1.0; 1 | 17, 21 | 32, 36 | 0, 22,654 | 7,167 |
| 147c1478 | 4%; 7% | 39 | 0.72; 0.59 | 3.0; 2.3 | 1.8; 3 | 12, 13 | 24, 34 | 0, 0 | 8,204 |
| cb8e53ed | 5%; 10% | 41 | 1.36; 0.68 | 4.4; 3.1 | 0.8; 0 | 19, 27 | Over 39, over 44 | 30, 46,455 | 7,161 |
| 147c1478 | 3%; 11% | 41 | 1.04; 0.67 | 3.1; 2.2 | 1.2; 1 | 13, 14 | 17, 18 | 0, 0 | 8,557 |

- **A rack's return is worse in each pair.** In the first run of 147c1478, a returned server's disk hung and its log stalled, which set the 4.7 s; its other stalls reached 2.0 s. The rack now takes ranges 10 s earlier, beside its repairs. We did not test whether that is the cause.
- **The gain in rows per CPU second is that of cold code**, of which these runs mostly consist. Warm code costs [about 4% more](../design/runtime/compilation-order.md) in its first minutes.
  In the shortened equilibrium shape on three servers of one idle machine, cb8e53ed and 584178f5 alternated: 15,779, 16,132 and 16,175 rows per CPU second against 15,738, 17,233 and 16,677. Both used 1.2 GiB for each server.

Twelve servers had TLS, packets of 1,500 bytes, change streams and disks of 125 MiB/s. A rack lost power at second 78 and started at 103. All nodes lost power at 153 and started at 158, and one lost it again from 170 to 175. Each row is one run on its own hosts.

| Commit | Withheld: median; 90% | Longest stall within 47 s of the rack's start, s | Restart: median; p99, s | Failed writes |
|---|---|---|---|---|
| a3f7dc44 | 1%; 5% | 2.8 | 24; 44 | 17,989 |
| d5a819f7 | 6%; 23% | 4.5 | 57; over 71 | 912 |
| cef9bb57 | 3%; 21% | 3.1 | 16; 21 | 0 |

The second commit evicted servers for their backlog, which cascaded, and that rule was removed. Its nodes also restarted without their class archive, because our options differed between the starts.

## Commit 1ac5f2f7 on 300 servers

The load and the machines were as before. A server lost power at second 129, another paused from 152 to 166, and a rack was cut off from 179 to 213.

**The run is incomplete.** Two generators could not connect to two servers, and exited before the load. The others had not finished their verification 80 s after it, probably because they waited for those two, and we then released the machines.
So no answer was verified, the rate was 1,974,000 rows/s, and the clients' figures come from the logs of 148 generators. Those have each second's slowest write, but neither the stalls by range nor the p99 of the whole load.

| Phase | Limit | Half | 90% | Last | Where the time went, up to 90% | Why the last were last |
|---|---|---|---|---|---|---|
| CPU that the hosts withheld from a server | 0 | 2.9% | 15% | 52% | | |
| One write: each server's p99 by the probe | 7 ms | 35 ms | 78 ms | 906 ms | The mean inside the median server is 8 ms | The last was evicted in that window. Five of the twelve slowest had over 25% withheld |
| One write of the load: each generator's median p99 | 0 | 39 ms | 45 ms | 188 ms | | One generator was above 150 ms, against nine before |
| Server CPU | 0.27 cores | 0.41 | 0.50 | 0.68 | The median VM, at 6,809 rows/s: 0.29 computing, 0.12 in system calls, **0.90 sending** in the VM's network, 0.10 idle with disk I/O pending, 1.45 idle | The quantiles are sums of those of user and kernel time |
| A power cut: from the eviction to a new owner's last open | 0.1 s | 0.31 s | 0.41 s | 0.47 s | **The log read 230 ms**, beside a fence of 52; replay 22, tail 18 | The longest log read took 374 ms |
| The same: each generator's slowest write | 0.3 s | 0.75 s | 0.95 s | 1.0 s | Detection, the fence, then the clients' map | Not separated |
| A pause: each generator's slowest write | 0.3 s | 0.92 s | 1.0 s | 12 s | The same | Not explained |
| A rack of 100: from the first eviction to a new owner's last open | The partition's spread, and 0.6 s | 4.0 s | 5.8 s | 6.3 s | **The evictions spread over 5.4 s.** Log reads took 1.6 s | The longest log read took 2.2 s |
| The same: each generator's slowest write | 5 s | 7.6 s | 8.1 s | 15 s | | Not separated |
| Its return: the same, in the remaining 8 s | 0 | 2.4 s | 3.0 s | 4.5 s | Not separated | |

Two running servers were evicted for slowness in the three minutes before the rack's loss, against 29 on similar hosts, and two more after it. Servers shed load 53 times in those minutes. The coordinator's loop used 0.59 cores, and it did not resign.

**75 operations failed in seconds 67 and 68 of the ramp.** From second 24 to 65, two servers got no answer from any holder of the runs that they had to open. They lost 39 ranges, and registered again with a new log five times.
That fits these machines' slow first packets between two hosts, as do the two generators, but we did not establish it. A server that is reachable only in part must not fail writes, so this is an open bug.

## What stands in the way now

1. **A restart saves almost nothing in its first 7 s.** The first rows come after 3 to 6 s of starting, electing and registering. Clients then reconnect, and cold servers read their logs and indexes. From there the cluster saves up to 830,000 rows/s, four times the arrival rate.
2. **After the backlog, the p99 stays near 1 s for 4 to 20 s.** The loop waits for a core 40 to 45% of the time, while the compilers, the deferred flushes and the machines' network share two cores with it.
3. **The survivors of a rack have 0.4 of their 3 cores idle** in the second after the cut, and the generators 0.5. Giving the log reads less CPU gained nothing, so they are not the main cause.
4. **Detection takes 0.4 to 0.6 s** of one server's 0.75 s. It follows the heartbeat gaps of hosts that withhold CPU.
