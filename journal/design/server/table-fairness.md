# Sharing a server between tables

## Problem

Four servers share two cores, with 10,000 steady rows/s and a dashboard. Another table then gets 65,000 rows/s for 20 s from 400 clients. The dashboard's p99 rose from 11 to 1,070 ms, and the steady writers' p99 to 16 s, on a busy machine.

| Where | Measured on one server |
|---|---|
| Credits | The steady writers' seconds. The server took 0.49 s for a mean write, and credits went to the oldest row of any table. |
| The event loop | It ran 17% of the time and waited for a core 80%. Its mean lag was 50 ms, and a mean read took 360 ms. The optimizing compiler ran for as long as the loop. |
| Sockets | The relay thread ran 4% of the time and waited 42%. |
| The log | 22 groups a second, of 450 KB each. The burst's clients each counted as a small writer, with eight times the commit window. |
| Flushes | 4% of a core. Their backlog was not separated from that of the log. |

A read passes several threads and two followers, so a better order inside one loop cannot make it fast. The burst must leave the CPUs some idle time.

## Changes

1. **Credits and windows by table.** This costs no throughput.
2. **A limit on a burst's bytes in flight**, which follows the delay that it adds.

| p99 of the other table | Before | Change 1 | Changes 1 and 2 |
|---|---|---|---|
| `TableFairnessScenarioTest`, over three times the peak: writes | | 2.2 to 3.1 s | 64 to 74 ms |
| The same: reads | | 1.5 to 2.1 s | 49 to 54 ms |
| Real processes: writes, over the whole run of 68 s | 16 s, on the busy machine | 1.4 to 1.5 s | 1.2 to 1.3 s |
| The same: the dashboard during the burst | 1,070 ms, on the busy machine | 1,168 to 1,315 ms | 691 to 1,054 ms |
| The same: the burst's longest write | 26 s, on the busy machine | 11 to 15 s | 26 to 29 s |

**The target of 100 ms holds in the simulator, and is missed on real processes.** Those runs used a machine of 32 cores for four variants at once, three times each. Its host withheld 3 to 8% of the CPU, and 25% in one run that is reported below.

| Target delay; row age at which the limit lifts | Dashboard p99, ms | Burst, rows/s | Failed writes |
|---|---|---|---|
| No limit | 1,168; 1,315 | 40,000 to 47,000 | 0 |
| 20 ms; 15 s (chosen) | 691; 1,054 | 13,000 to 18,000 | 0 |
| 35 ms; 15 s | 576; 639 | 21,000 to 25,000 | 0 |
| 20 ms; 20 s | 253 to 367 | 20,000 to 26,000 | 0, but the longest took 29.5 s |
| 10 ms; 20 s | 218; 273 | 9,000 to 15,000 | 21; 118 |
| 20 ms; 15 s, compiler threads at the lowest priority | 243 to 332 | 21,000 to 24,000 | 0 |
| 10 ms; 15 s, the same | 684 to 799 | 15,000 to 18,000 | 0 |
| 35 ms; 15 s, the same | 373 to 590 | 24,000 to 26,000 | 0 |

The fourth row and the last three ran on a slightly later commit, while the host withheld half as much, so they do not isolate the compiler's priority. Values above 600 ms come mostly from the last seconds, after the limit has lifted.

## Why the limit was removed

Change 2 is in `345e0cbb` to `dbf9caa7`. On thirty VMs it took the fleet's ordinary ramp for a burst on five starved servers, and held their writes for 10 to 15 s until the run ended, while gets took 1 s.
The earlier commit had a p99 of 0.3 to 1.4 s on the same machines. A held tenant's usual rate stands still, so it stays a burst for as long as the server is slow.

A server cannot tell a burst from its own slowness, and the limit missed its target on real processes anyway. Only change 1 remains. A quota states the same intent without guessing.
The simulator's test of 100 ms keeps its limits, and is now an expected failure.

## What failed

- **The loop's lag as the signal.** At a mean lag of 2.6 ms, reads still took 50 ms. The latency of writes covers all threads and the followers.
- **Every new load was a burst.** With a usual rate over five minutes, the steady writers were limited too, and waited 15 s. Only a table with a quarter of the largest demand now counts, and a load that is never held back becomes usual within a minute.
- **The limit halved a backfill on busy disks.** `DiskBandwidthScenarioTest` measured 46% of their bandwidth, and requires 80%. A table whose requests are mostly above 32 KiB is now left to the commit window, which adds more delay. This came after the real runs.
- **On the starved host, the limit fell to its minimum without helping anyone.** The burst got 1,300 rows/s and failed 0.6 million writes. It now keeps as much in flight as the busiest other table. That came after the runs, and only a unit test covers it.

## What stands in the way

Even with the burst cut to a quarter, single seconds had a p99 of 80 to 500 ms. Credited requests are small and each cuts a log group, so the limited servers spend more CPU on a row, and their cores stay nearly saturated.
The burst's rows have 30 s, which leaves no room to cut it further. A server with a core of its own was not measured.

The fleet shape is unaffected. In one simultaneous pair of three servers, with quotas and the memory pool too, it saved 13,355 rows per CPU second against 12,969.

## A fair queue instead of a limit

The [intake queue](overload.md) orders small requests by table, and delays none while the server has time. `cd3d2549` and `0589eb3d` alternated three times on a quiet machine.
With a core for each server, the burst offered 150,000 rows/s.

| | Two cores: before | After | Four cores: before | After |
|---|---|---|---|---|
| Steady writers: the median second's p99, ms | 1,540; 934; 1,131 | 737; 819; 885 | 655; 557; 557 | 410; 475; 557 |
| Dashboard p99, ms | 1,640; 1,232; 1,156 | 1,198; 1,201; 1,265 | 767; 708; 750 | **800; 852; 864** |
| Dashboard p50, ms | 311; 259; 251 | **329; 337; 333** | 147; 139; 156 | **187; 203; 196** |
| Burst, thousand rows/s | 41; 51; 56 | 60; 44; 52 | 96; 126; 137 | 115; 119; 121 |
| One server's refused rows a second | 1,752; 1,021; 403 | **2,376; 3,012; 1,669** | 5,495; 5,093; 4,125 | **5,689; 6,622; 6,072** |
| Its mean loop lag, ms | 44; 51; 40 | **77; 76; 76** | 26; 28; 25 | **46; 46; 37** |

**The target of 100 ms is still missed.** Writers gain, and the dashboard loses. Its reads are in no queue of writes: they wait for cores.
On two cores the loop ran for 23% of the time and was runnable without a core for 75%, and a relay for about 55%. A cold read needs several iterations of its owner's loop, a disk thread, both followers and the relay twice.

Two more changes ran as simultaneous pairs on two cores of a busy machine, each beside the commit before them.

| Change | Refused rows a second | Loop lag, ms | Dashboard p50 and p99, ms | Burst, thousand rows/s |
|---|---|---|---|---|
| Waits in the intake queue raise the credits' limit only while credits are small enough to use that queue (`4374866e`, kept) | 2,486 → 216 | 71 → 32 | 212 and 1,114 → 260 and 1,287 | 60 → 63 |
| That, and write slices that do not grow while the queue has a backlog (`ec5b2bd9`, removed) | 1,788 → 584 | 65 → 20 | 323 and 1,351 → 105 and 440 | 60 → 50 |
| The same, with exchanged cores | 4,094 → 0 | 75 → 18 | 331 and 1,298 → 93 and 420 | 55 → 42 |

Short slices thus cut the dashboard's p99 to a third, but cost the burst a fifth of its rate, and once stalled it for 9.9 s. They would also leave writes 4 ms of each iteration beside a recovery, whose slices still grow.
No run on separate machines could test that, so they were removed. They are the next thing to try, with a limit on all slices of one iteration together.

The simulator's test cannot gain from either change, because it charges a request's cost on receipt, before any queue.
