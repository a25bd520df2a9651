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

## What remains

- **The slower machines saturate.** They are 2.6 of 3 cores busy: about 1.1 in the network, 0.3 taken by the host, and 1.3 in the JVM, of which the compilers take 0.5 after a restart.
  The faster machines are idle in part, and no range moves to them, because the coordinator cannot see a server's oldest waiting credit.
- **Requests barely grow.** Runs average 1.5 rows per request. Twenty seconds after a restart, one lagging server took 1,100 requests and 1,400 rows a second,
  with no refusal and 300 TCP retransmissions a second. The cause is not known.
- Counters wait for the whole log, and a holder's read is not hedged.
- Windows of 12 s make this schedule merge and code continuously, which 30 days would not.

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
A sequential probe made it pass (`2d071eea`), and was reverted. [read-admission.md](read-admission.md#more-reads-completed-fewer) has the fix.
