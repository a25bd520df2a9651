# One cost decides the eviction of a slow server

## Problem

On 300 servers, [bursts of withheld CPU](cpu-pressure.md) evicted 29 running servers in three minutes. Two rules did that. One needed a delay above 300 ms and eight times the usual, and either a write of 1 s or a step of 167 ms.
The other needed 1.5 s without a release. Both looked at a tick's *longest* delay, and each threshold had been moved after one run.

## What separates a burst from starvation

We guessed that the median write would. It does not: a real process that ran for 5% of the time reported a steady median of 380 ms, and machines in a burst have means of up to 330 ms.
The difference is how long planned moves take. That process cannot run in nine tenths of each tick, and such a machine reports two to three tenths. The CPU pressure averaged over 2.5 s showed only 37% at its eviction, so servers now also report that of the last 250 ms.

## Decision

`DelayCost` compares two sums of waits. A slow server is evicted once staying has cost more for 0.7 s, which outlasts the two reports that show one pause.

| Cost | Formula |
|---|---|
| Staying | A typical wait, multiplied by the time until moves relieve the server |
| The typical wait | The median write, or a typical step, which is half of the longest wait of a timer, a sync or a heartbeat |
| The time of the moves | The longest of 1 s divided by the share in which the process runs, eight typical steps or commits, and the time that they have taken so far, multiplied by the share of the ranges that remains |
| An eviction | The square of its stall, which is 1 s or 16 times the usual delay. It is four times that for a recovering server, and grows with the load that failures have added to the survivors. |

This deleted the severe limit, the cause `SHED_TIMEOUT`, the exception that preferred shedding after many failures, and the quarantine that grew with the lost capacity.
The rule for a stalled log stays. Such a log may wait for its followers or the coordinator, so its wait is no cost of staying.

A rack's first failure now has no quarantine, nor has a first silence that ends in a new process. A returned rack had idled for 10 s while starved survivors shed onto each other. A crash no longer doubles the next quarantine for slowness.

## Bursts on 300 model servers

`BurstyHost` draws each host's withheld share, and from it the server's reports and the duration of its moves. We fitted it to the measured table of slow probes, and then lowered its noise until the old policy evicted as many servers as on the machines.
The old policy then has 0.48% of slow writes, where the recordings predict 0.47 and 1.06%. It sheds 281 times, against 177. **The machines never showed what an evicted server's delay would have become, so the model extrapolates that.**
Each row is three runs of 100 servers for 180 s. Slow writes take over 150 ms, and exclude the stalls of moves and evictions.

| Policy | Quarantine; return of the capacity, s | Evictions | Sheds | Moves | Slow writes, % |
|---|---|---|---|---|---|
| 0.3.0 | 10 to 30; 60 | 28 | 281 | 29,700 | 0.48 |
| The cost | 10 to 30; 60 | 2 | 261 | 31,800 | 0.56 |
| The cost | 10; 60 | 3 | 287 | 36,100 | 0.52 |
| **The cost** | **10; 30** | 2 | 282 | 39,400 | 0.49 |
| 0.3.0, on harsher hosts, with 300 servers | 10 to 30; 60 | 91 to 98 | About 290 | 30,000 | 1.1 to 1.3 |
| The cost, on those | 10; 30 | 21 | 443 | 50,400 | 1.16 |

So the cost removes most evictions, and **does not lower the share of slow writes**. It moves a third more ranges, of which about half replace the evictions' recoveries.
The quick return wins because a burst ends within 30 s, and the capacity that it withholds meanwhile loads the others. The longer quarantine predates the limit by CPU pressure, which now keeps load from a host that is still starved.
Its price is that a server with a lasting limit is overloaded again sooner: for 15.5 s in ten minutes, in `severelyOverloadedServerShedsOnlyWhatItMust`.

## One slow server of eight, simulated

Cells are the last second with a p99 above 150 ms, and the longest write in ms, over 8 or 12 seeds of `SlowServerScenarioTest`'s load.

| Fault | 0.3.0 | The cost |
|---|---|---|
| It runs for 5% of the time | 9 to 12; 551 | 1 to 3; 551 |
| For 10% | 7 to 13; 465 | 2 to 4; 421 |
| For 25% | 4 to 9; 449 | 3 to 9; 449 |
| For 50% | 0 to 5; 315 | The same |
| Syncs take 1 s | 0; 124 | 0; 124 |
| 5% of the packets are lost | 2 to 9; 695 | 5 to 9; 771 |
| 20% are lost | 2 to 3; 1,703 | 2 to 3; 1,775 |

A server whose writes all take 200 ms, and which releases nothing, was evicted by the cost alone after 7.8 s instead of 3.5 s. So the timeout for a release [has returned](../../bugs/failover/server-without-releases-is-evicted-late.md), except for servers with high CPU pressure or a recent backlog. The tables predate that.

## A real process that runs for 5% of the time

Six servers shared four cores, and both policies alternated three times. The longest stalls were 1.5, 3.1 and 2.5 s before, and 2.0, 1.5 and 3.1 s with the cost. The p99 was under 150 ms after 3 to 4 s in all.
The last run had a second stall of 3.1 s while that server had no ranges, whose cause is not known. In one pair with 20%, the p99 recovered after 13 s before, and after 8 s and an eviction now.

## What failed

- **The time of moves from the CPU alone.** A disk of 1 s then stalled writes for up to 1.8 s in three of eight seeds, and 20% of packet loss for up to 2.4 s. Their moves are slow for their steps.
- **Six steps without commits.** It fixed the disk. With packet loss, half of the seeds still waited for moves, because a tick in which no write finished looked like a normal delay. Such a tick now keeps the last median.
- **A stall of eight times the usual delay.** On 30 busy machines, evictions stalled for about 3 s, and that ratio would evict there sooner than 0.3.0. The tables above were measured with it.
- **Eight of the longest step.** Just after the catch-up of 30 machines, it evicted cold servers with a median write of 560 to 750 ms, which 0.3.0 would have kept. In a replay of that run's heartbeats, the ratio of 16 still evicted two, and with the typical step none.
  The replay omits the time that moves have taken, and has no reports from after each real eviction. The tables above predate this change too. With it, one of twelve seeds with 20% of packet loss sheds instead, and takes 9 s.
- **A stalled commit as a wait,** on paper: one stall of 1 s would evict the server at the moment it ended.

### Taking ranges from a server that is behind

After a restart of 30 machines, two to four servers were 10 to 25 s behind when the others had caught up, and [failed most writes](../../bugs/open/server-keeps-backlog-after-restart.md). Their delay was only 0.4 to 1.5 s, because admission keeps a backlog in the clients.
`fad4c94c` counted a backlog from an outage as the server's wait, once it exceeded 2 s plus twice the upper quartile. That worked with model servers, and **did harm on machines**, so we removed it.

- On 12 servers with TLS, it evicted four servers in 24 s. The median write recovered after 57 s, against 24 s in an earlier run on other hosts. After the first two evictions, the cluster saved less than arrived for 12 s: the new owners were cold, and got a recovery and a backlog at once.
- The age of a backlog does not tell when it ends. The first server evicted was 12 s behind, but saved 57,000 rows/s, about seven times its arrivals.
- On 30 servers, the last ones ended 3 s after the others. They shed up to 66 ranges just afterwards, and one was evicted. The coordinator's log of that run is lost, so we infer the cause from the timing.

The one server whose backlog did grow, from 19 to 27 s, released no range in its 4 s of shedding. A next attempt should use the backlog's trend and only planned moves, and needs a model in which a recovery costs CPU.
