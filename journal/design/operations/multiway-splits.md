# Splitting a busy range into many parts

## Problem

A busy range halved after three windows of 5 s, both halves stayed on its server, and each started without samples. A new table at 50,000 rows/s on four
one-core servers was even after 55 s, and its writes waited up to 18 s. The fleet's rate needs ten halvings, which is five times `deliveryTimeout`.

## Design

| Question | Choice | Alternatives |
|---|---|---|
| When to decide | A period ends once it has the rows that `split-rate` gives in 5 s, after 1 to 5 s. Three periods are needed, as before. | A fixed period of 1 s would split ranges for a burst of 3 s just above the threshold. |
| How many parts | The demand divided by half of `split-rate`, up to 64. That is 2 at the threshold. | Parts at `split-rate` would split again by noise. |
| Waiting demand | A deadline is a fixed time after a row's issue, so the change in the sampled rows' median remaining time tells how fast the backlog grows. The estimate is at most four times the served rate. | A credit request has no size for each range, and a new field would miss clients of 0.2.0. Refusals miss the rows that wait for a credit. |
| Which keys | Keys of one period's sample, at the quantiles of the next. A key's share of the load may drift by 0.06 a second, which is the former 0.3 in 5 s. | See below. |
| Which servers | The coordinator gives each part, the busiest first, to the least utilized healthy server, in the release's commit. | The balancer needs a load report and a round first, and a second flush and stall for each part. |

A part is what a half was, and its first assignment is that of a move. Neither sessions nor pending records, streams or snapshots needed a change. `split_key` became a repeated field,
which is the same on the wire. A coordinator of 0.2.0 would read only the last key, so servers send several only from cluster version 2 on.

The estimate also falls below the served rate while a backlog shrinks. So the parts, and ranges after a failover, do not split again while they catch up.

Two rules for the keys were rejected on paper:

- **Only a minimum share for each part.** With timestamps as keys and a linger of 200 ms, a tenth of a second's keys are below the previous second's highest. That tenth would be split off every 3 s, forever.
- **Only periods of 1 s.** A load that cycles through its keys in 3 s then looks ascending, although the former windows split it. So a period that finds no key doubles the next one.

## Measurements

A table of one range received 53,333 rows/s on eight local servers. Single runs, on 32 shared cores at a load average of 60 to 110, and servers were not limited to two cores.
Even means that no server exceeds 1.3 times the mean from then on. No write failed in any run.

| Code | Servers; clients | First split | Even after | Longest write |
|---|---|---|---|---|
| Before, `ae2e0066` | New; 4,000 | 15 s | Not within 38 s, at 2.1 times the mean | 2.7 s |
| After | Warm; 4,000 | 3.1 s, 46 parts | 4 s | 3.0 s |
| After | New; 1,000 | 3.9 s, 61 parts | 8 s | 3.5 s |
| After, three runs | New; 4,000 | 6.8 to 7.2 s | **27 s, 20 s, and not within 38 s, at 1.3** | **14.8, 14.4 and 21.4 s** |
| The final code, two runs | New; 4,000 | 4.6 and 6.6 s | 9 s and **23 s** | 5.1 and **23.5 s** |
| After, created with 64 ranges | New; 4,000 | None | 9 s | 6.5 s |

**With new processes and 4,000 clients the target of 15 s was missed in four of five runs, and writes waited longer than before.** The first three shared the machine with simulation tests of this change.
Almost nothing was saved for about 3 s after the split, while seven interpreted servers accepted 28,000 connections. The table with 64 ranges shows that cost without any split, and
a split pays it after the first server's. One server with many free cores can serve this rate alone, which is why the old code did well here.

In one of those runs the owner got no part, because the range had made it late. It now takes part as far as its capacity permits; only the final code has that.

At 16 times `split-rate` on four servers, all took part after 4 s.

The simulation reached a split into more than two parts in 44 of 120 random seeds. A history check on real processes had 10 such splits in 120 s with 18 faults, and passed.

## Why writes waited 23 s

The cause is a shortage of CPU on the one machine, and no stall in the split. A spread table makes every client connect to every server, and makes every server compile its write path at once.

On 32 idle cores, the same scenario ran three times for each commit, alternately:

| Code | Longest write | Servers' peak cores | Generators' peak cores |
|---|---|---|---|
| `ae2e0066`, with one or two halvings by then | 0.9, 1.0 and 1.2 s | 5 to 6 | 10.5 to 10.9 |
| `4610ae06`, with 46 to 49 parts after 4 s | 2.2, 3.0 and 3.9 s | 15 to 16 | 10 to 12 |

The backlog was gone after 8 to 10 s, and no write failed. The first measurements above had far fewer than the 25 cores that these seconds take.

Six servers and 4,000 clients at 16,000 rows/s then shared four cores of a machine with a load average of about 100. Single runs, except for the second row:

| Table | Longest write |
|---|---|
| One range, `ae2e0066` | 7.3 s |
| One range that splits into 13 to 24 parts, three runs | 25 to 31 s; two runs had 47 and 48 timeouts |
| 24 ranges from its creation, without a split | 29 s |

Each generator's I/O thread, with 2,000 clients, was runnable all the time and got a fifth of a core. The servers' compilers took 1.3 to 1.5 cores, twice as much as their loops.
Eight I/O threads in each generator did not help (31 s). In the run with socket counters, no listen queue overflowed and no SYN was repeated.

So the old code did better only because it left the table on one or two servers. Workers on their own machines do not compete with the servers, but this was not measured on separate machines.

## With CPUs for each server

`benchmark/probes/new-table` gives each of eight new servers two CPUs of an idle machine, and 16 to the 4,000 clients and the coordinators. The variants alternated at `5f5da598`, and in a run of 600 CPU seconds the host withheld 50 to 240 more. No write failed.

| Table | Split | Even after | Longest write |
|---|---|---|---|
| Spread from its creation, four runs | None | 4, 6, 11 and 15 s | 2.4, 2.5, 3.0 and 3.8 s |
| One range, three runs; the probe crashed in a fourth | After 5 to 7 s, into 45 to 64 parts | 11, 12 and 12 s | 4.7, 6.8 and 7.9 s |

So the target of 15 s is met, and of the 23 s about 16 were the shared machine. About 3 s are the cost of any cold start at the full rate. The other 4 s belong to the split, because it pays that cost twice:

- The first server saves 3,000 to 6,000 rows in its first second, and reaches 36,000 or more a second by the fifth, with both CPUs busy. Its backlog is then 3 s old.
- In the second of the split, 4,000 to 23,000 rows are saved, while the seven others accept connections and interpret their code. They need 4 s to work off the backlog.

The owner got no part in any of these runs, presumably because it was shedding load by then, and the balancer gave it its share afterwards. Leaving most parts with the one warm server and moving them gradually might shorten the wait, and would delay the even load.
Neither that nor fewer preparing flushes was tried.

## What failed

A part's first load window covered the time before it opened, so it looked idle. Dividing all rates by the open time broke a table's read counter, which is derived from the read rate.
`LoadStatusScenarioTest` found that, and only the write rates are scaled now.

## Limits

- Timestamps as keys that spread over more than about 16 s pass the drift rule, as they did before. They now leave several cold ranges behind for each split, instead of one, until those merge.
- A range that a quota throttles above `split-rate` has a growing backlog too, and can get up to four times the parts that it needs.
- Clients with different `deliveryTimeout`s disturb the estimate if their shares cross one half. That changes only the number of parts, or delays the split by a period.
- Only the served rate makes a range busy. Ranges that each get less than `split-rate` on an overloaded server are left to the balancer.
