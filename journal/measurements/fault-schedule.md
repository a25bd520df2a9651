# The fault schedule on 30 machines

## Problem

A rack's loss and a restart failed writes on separate machines, although both passed on one. Each change was therefore run through one
[schedule](earlier-performance.md#faults-on-separate-machines): a power cut on one server, a rack cut off for 35 s, and a power cut on all.

## Runs

One run each, with no wrong answer. All but the first used the same machines, and the last two had 29 servers. Several changes landed between
any two runs, so **no row isolates one change**.

| Commit | Added | One server: puts; counters; others, s | Rack: failed; longest put stall, s | Restart: failed; bytes per row |
|---|---|---|---|---|
| `0793b80` | | 3.8; 3.7; 2.0 | 272,692; 30 | 4,230,762; 10,242 |
| `2606cd2` | Send window, writes before replay, shared log scans, one JVM | 2.0; 3.0; 1.8 | 0; 12 | 803,958; 1,429 |
| `70bbbc6` | I/O scheduler, 600 ms of silence | 1.4; 3.4; 0.7 | 100; 14 | 695,403; 1,598 |
| `c65d80dd` | Credits instead of the window; `max-log-size=128MiB` | 4.9; 5.6; 5.1 | 1; 27 | 578,162; 1,292 |
| `8f267e4c` | Paced flushes after a lost replica, time windows | 1.6; 3.3; 1.8 | 0; 16 | 542,212; 1,200 |
| `da6c8a1b` | Even followers; four sets of JVM options | 1.6; 2.6; 0.9 | 0; 16 | 216,821; 1,153 |
| `36c7f002` with the options of `429ca9a7` | Credit limit, fewer acknowledgements, erasure coding | 1.3; 2.9; 0.9 | 0; 11 | 724,743; 1,212 |
| `0793b80` | | 2.5; 2.5; 2.8 | 297,187; 30 | 2,314,092; 4,103 |
| `1bf5edce` | Fixes from the audits | 1.6; 3.3; 1.0 | 0; 10 | 772,215; 1,234 |

Credits cut the bytes and location requests, but are not shown to fail fewer writes than the window (`d635760`).

## The restart

Later runs, one each and on different machines, so they show the order of the causes and not the size of each gain. A machine whose host
withheld half of its cores explains the largest figures.

| Change | Failed writes |
|---|---|
| `f311c60e` | 202,000 |
| Faster accepts | 310,000 |
| Reads are held until their range opens, instead of retried | 2,921; 61,000; 49,000 |
| Time slices that grow with the loop's delay | 6,835 |
| `3c18d1c9` | 4,181 |
| Small loads in fewer steps; hedges relative to the median (341 to about 30 a second) | 1,183 |
| `e2417341`: reads queue until their deadline; a credit waiter is promoted when an older range opens | 180,235, nearly all on one starved machine |
| `c903d366` | 13 |
| A refused range replaces the waiting credit request | 0 |

**The last cause was a priority inversion in the client.** Counters failed after two to four attempts in 11 s, although theirs were the oldest rows.
During a refused range's backoff, the client asked for a credit for its younger rows. The server queued that request by their age, for up to 7.5 s,
and the refused range waited for it. The retry now replaces the request.

Seconds after the start command, median and maximum over 30 servers, in the last run:

| Started | Fenced | Log read | Counter ranges open | All ranges open |
|---|---|---|---|---|
| 2.3, 2.8 | 4.7, 5.1 | 6.5, 9.9 | 9.0, 14.8 | 17.8, 24.6 |

Three guesses were wrong:

- **The optimizing compiler starves the loop.** At nice 12 on every second server it still took 35 to 60% of a core, and their ranges opened no sooner.
- **The background rate's minimum delays the replay's flushes.** With 64 instead of 16 MiB/s, all ranges were open after 17.4 s instead of 17.8.
- **The credit limit is too low.** With that and a minimum credit limit of 12 instead of 2 MiB, in a third restart of the same cluster, they opened after 23 s, and 2,790 writes failed instead of none.

## Three runs beside 0793b80

Commit `adfeb853` and `0793b80` ran alternately on the same 30 machines, with a time to live of 240 s. The [manual](../../docs/reference/scale.md#failover) has the stalls of the new code.
No run gave a wrong answer. The new code evicted no healthy server; the old one evicted at least three in each run.

| Longest stall of `0793b80`, s | Puts | Counters and reads | Other ranges |
|---|---|---|---|
| SIGKILL | 3.2, 2.2, 2.2 | 2.9, 2.3, 2.0 | 2.0, 1.8, 0.7 |
| Pause | 3.6, 4.9, 11.4 | 3.7, 5.3, 11.2 | 2.0, 3.1, 7.1 |
| 30 IOPS | 1.1, 0.9, 0.4 | 0.2, 0.9, 0.2 | 0.4, 0.8, 2.1 |
| Packets 700 ms late | 5.1, 4.1, 5.0 | 5.3, 4.3, 5.1 | 2.7, 1.1, 1.6 |
| A rack | 30, 26, 30 | 30, 30, 30 | 30, 30, 30 |

| Figure | `adfeb853` | `0793b80` |
|---|---|---|
| Failed writes, rack | 0, 0, 0 | 20,266; 21,966; 82,743 |
| Failed writes, restart | 2; 6,785; 71 | 1,373,474; 927,742; 1,352,363 |
| Worst 10 s after the rack's loss, percent of all offered rows | 86, 87, 88 | 64, 65, 61 |
| Bytes per saved row, restart (1,101 without a fault) | 1,164-1,181 | 3,873-4,684 |
| Location requests per client, rack; restart | 3.6-5.0; 15-16 | 31-55; 80-114 |
| **Without a fault:** longest stall, s; p99, ms | 0.4-0.6; 119-213 | 0.2; 39-66 |
| Rows per CPU second, whole run | 9,038-9,719 | 10,865-11,664 |

The new code is worse without a fault. Windows of 12 s make it merge and code continuously, which the old code does not do and 30 days would not; we did not
measure how much of the difference that explains.

## What remains

- **The slowest machine decides a restart.** In the worst run, the sampled failures were all on one server, which started 2 s after the others and needed 50 s to catch up.
  No range moved off it, because the coordinator sees a server's commit latency and not its oldest waiting credit.
- **A range opens only after its replay is flushed,** which sends about 200 MB through each holder while the backlog arrives. After a restart the closed log
  still has three replicas, so a range could open without that flush. Not built: it changes what ends a recovery.
- **After a rack's loss the survivors saturate** for about 6 s, with half again their load, ten logs' replays and their flushes. That is the other ranges' stall.
- Counters wait for the whole log.
- Most of a restart's location requests are connection attempts that closed ports refuse. In one run the servers received about 3.4 of 15 per client.

## Other runs on separate machines

One each, at `8bd0513f`.

- **Saturated machines.** Nine servers with two cores were 81 to 92% busy for 20 minutes at 76,500 rows/s, with no eviction or error. A SIGKILL then
  stalled its puts for 3.0 s, its counters for 6.2 s and other ranges for 4.6 s. The peak rate was not measured, so this stands in for 80% of it.
- **Power losses during recoveries.** Six servers lost power singly, in pairs, with the coordinators, behind a partition, and again within seconds of a restart.
  The history of 570,962 saved writes had no violation.

## JVM options

The run of `da6c8a1b` gave each option set to a quarter of the servers. Figures are percent of a core in the 25 s after the restart, beside the same machines in the run before.

| Options | JVM before | JVM | Event loop | Optimizing compiler |
|---|---|---|---|---|
| Unchanged | 132 | 133 | 40 | 42 |
| No concurrent refinement | 127 | 123 | 37 | 41 |
| That, and optimizing thresholds times 30 | 134 | 118 | 52 | 14 |
| That, and no optimizing compiler | 133 | 96 | 48 | 0 |

Refinement had taken 7 to 15% of a core during a rack's loss. Deferring it raised the p99 pause from 50 to 55-65 ms, and is kept.
Fivefold thresholds were a wrong guess: the restart failed no fewer writes, and steady load cost [a tenth more](server-cpu.md). They were removed without
repeating the dedicated comparison. The run without an optimizing compiler on some servers had the fewest failures, so a cheaper first minute is still worth seeking.

## A check that was weakened and restored

About one simulation seed in 5,000 had a burst of wide-row reads that never met its timeout, because the server admitted one paged read at a time.
A sequential probe made it pass (`2d071eea`), and was reverted. [read-admission.md](../design/server/read-admission.md#more-reads-completed-fewer) has the fix.
