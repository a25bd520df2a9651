# One cost decides the eviction of a slow server

## Problem

On 300 servers, [bursts of withheld CPU](cpu-pressure.md) evicted 29 running servers in three minutes. Two rules did that. One needed a delay above 300 ms and eight times the usual, and either a write of 1 s or a step of 167 ms.
The other needed 1.5 s without a release. Both looked at a tick's *longest* delay, and each threshold had been moved after one run.

They also missed the servers that mattered most. After a restart of 30 machines, the median write was fast 15 s before the p99. Two to four servers were 10 to 25 s behind, and failed most writes.
Their delay was only 0.4 to 1.5 s, because admission keeps a backlog in the clients. Once they saved twice the mean rate, they were even exempt as busy.

## What separates a burst from starvation

We guessed that the median write would. It does not: a real process that ran for 5% of the time reported a steady median of 380 ms, and machines in a burst have means of up to 330 ms.
The difference is how long planned moves take. That process cannot run in nine tenths of each tick, and such a machine reports two to three tenths. The CPU pressure averaged over 2.5 s showed only 37% at its eviction, so servers now also report that of the last 250 ms.

## Decision

`DelayCost` compares two sums of waits. A slow server is evicted once staying has cost more for 0.7 s, which outlasts the two reports that show one pause.

| Cost | Formula |
|---|---|
| Staying | A typical wait, multiplied by the time until moves relieve the server |
| The typical wait | The longest of the median write, half of the longest step, and the backlog of a server that is behind and sheds |
| The time of the moves | The longest of 1 s divided by the share in which the process runs, eight steps or commits, and the time that they have taken so far, multiplied by the share of the ranges that remains |
| An eviction | The square of its stall, which is 1 s or eight times the usual delay. It is four times that for a recovering server, and grows with the load that failures have added to the survivors. |

A server is *behind* while a backlog that began in an outage is older than 2 s plus twice the upper quartile. It then sheds like any slow server, and regains its capacity once it is no longer slow.
A backlog from any other time does not count, because a bulk load always has one at its slowest server. A server that has not yet returned or opened its ranges counts as infinitely behind in the quartile, or the first to start would be the first to shed.

This deleted the severe limit, `SHED_TIMEOUT` with the measurement of stalled moves, the exception that preferred shedding after many failures, and the quarantine that grew with the lost capacity.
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

A server whose writes all take 200 ms, and which releases nothing, is now evicted after 7.8 s instead of 3.5 s. That is the intended trade: on the machines, such servers were in a burst.

## What failed

- **The time of moves from the CPU alone.** A disk of 1 s then stalled writes for up to 1.8 s in three of eight seeds, and 20% of packet loss for up to 2.4 s. Their moves are slow for their steps.
- **Six steps without commits.** It fixed the disk. With packet loss, half of the seeds still waited for moves, because a tick in which no write finished looked like a normal delay. Such a tick now keeps the last median.
- **Twice the usual backlog, without the 2 s.** Servers that caught up at rates from 2 to 3.1 times their arrivals then moved 48 ranges in the last two seconds.
- **A stalled commit as a wait,** on paper: one stall of 1 s would evict the server at the moment it ended.
