# Capacity from CPU pressure

## Problem

The policy knew only delays, and an idle server has a normal one. So [a rack's ranges went to the slowest survivors](slow-survivors.md).
On 300 servers, `3f5ac55d` also evicted about 30 running servers without a fault, and the median generator's p99 was 188 ms, against 86 ms in the run before.

## The evictions on 300 servers

We compared each of the 39 evictions of a running server with its machine's samples. Cells are medians over the 32 for `SEVERE_DELAY` or `SHED_TIMEOUT` before the rack's loss.

| Seconds from the eviction | -40 to -20 | -20 to -10 | -10 to -6 | -6 to -3 | -3 to 1 | 2 to 10 | 10 to 30 |
|---|---|---|---|---|---|---|---|
| CPU withheld by the host, % | 8 | 20 | 34 | 43 | 50 | 33 | 16 |
| Mean write latency, ms | 10 | 11 | 21 | 37 | 132 | No ranges | No ranges |

- **No eviction hit a server for its followers, or for ranges that it had just received.** Before the rack's loss, each machine had 29 to 63% of its CPU withheld at that moment.
- **The cause comes in bursts of 10 to 30 s, which build up.** A server with over 40% withheld has that in the next 5 s with a probability of 59%, and 20 s later with 16%.
- **Three were for slow moves at a moment of normal delay,** so the coordinator restored their whole capacity about 5 s later. Moves were slow everywhere, because commits queued at a saturated coordinator.
- **The four survivors that were evicted after the rack's loss had all shed load before,** and had 280 to 330 ranges again.
- **The four healthy servers whose probes waited 4 s had a mean write latency of 10 ms meanwhile.** So they did not wait for followers. All four waits fell in the 4 s after three simultaneous evictions. Their cause is not established.
- **The two runs' hosts differed.** At any time, 9 to 24 servers had over 40% withheld, against 4 to 12 in the run before.

| Withheld in that second, % | 0-5 | 20-25 | 30-35 | 35-40 | 40-45 | 45-50 | 55-60 |
|---|---|---|---|---|---|---|---|
| Probes over 150 ms, % | 0.1 | 0.6 | 3 | 6 | 13 | 24 | 41 |

Applied to each run's recorded CPU and range counts, this table predicts 1.06% of slow writes for the later run and 0.47% for the earlier. Those lie on the two sides of a p99 of 150 ms, as measured.
So the hosts suffice to explain the difference. Shedding began at about 45% withheld, where a planned move stalls its range for over a second.

## The signal

Servers already reported their CPU pressure, which no decision used. It is now a moving average over 2.5 s, because a window of 5 s was up to 7.5 s old. The figures are medians of one run on 30 machines, and a second agreed.

| Withheld, % | 0-3 | 10-20 | 20-30 | 30-40 | 40-50 |
|---|---|---|---|---|---|
| Pressure under load, % | 1 | 3 | 6 | 10 | 20 |

Idle servers on such hosts reported 11 to 30%, in only about 30 samples. After a rack's loss, healthy survivors report 6 to 15%, so only the excess over the median counts.
We did not read the kernel's steal time, because it misses a container's quota and a busy neighbor process.

## Changes

The tests are in `SlowServerTest`, which runs the real coordinator with model servers. They count ranges, and say nothing about stalls.

| Change | Evidence | Effect by itself |
|---|---|---|
| Pressure limits the load that a server receives. The limit returns only under load. A recovery follows spare capacity. | Emptied servers gained 276 to 348 ranges. | On the machines, survivors with 32 and 41% withheld gained 53 and 56 ranges, and healthy ones about 120. Three model servers that can serve 70 ranges get no more. |
| A rack's logs take turns over their 32 targets, and all its rounds of evictions count when late servers are left out. | On 300 servers, a quarter of the survivors had at most 245 ranges, and half had over 356. | All 100 model survivors have 140 to 160, at a mean of 150. |
| An eviction for slow moves needs a high delay. | The three evictions above | None in the model |
| A server sheds on pressure, with half the usual limit of delay, and within half the budget. | The table below | Not measured alone on machines |
| That also applies at full speed to a recovering server, and survivors may lose a tenth of their capacity instead of a fifteenth. | A survivor with 43 to 60% withheld kept 343 ranges for 15 s, because an earlier eviction had used the budget. | It keeps at most 100 of 158 after 5 s. |
| Shed ranges go to the least utilized servers, instead of those with the fewest ranges. | Found by reading the code | At least half went to other starved servers, and now under half do. |
| Balancing pauses for 10 s after a large recovery. | A cold server grew from 153 to 280 ranges meanwhile, with three times the others' latency. | Not measured alone on machines |
| The slower half of the servers receives no move while its delay is above 100 ms. | After a restart, a server that was 2.6 s behind looked idle, grew from 209 to 289 ranges, and failed 1,915 of 2,060 writes. | No move in the model |

### When to shed

A replay lowered each server's recorded range count as a rule would have, by at most 12% a second, and applied the table of slow probes. It ignores the stalls of the moves, and that a server's load affects what its host withholds.

| Rule, by pressure | Slow writes, later run; earlier run, % | Further moves a second, later run | Lost capacity, % |
|---|---|---|---|
| As recorded | 1.06; 0.47 | 0 | 7 |
| From 15 points, to nothing at 30 | 0.89; 0.38 | 134 | 10 |
| From 10, to nothing at 30 | 0.74; 0.33 | 208 | 12 |
| From 10, to nothing at 20 | 0.59; 0.25 | 285 | 15 |
| From 6, to nothing at 20 | 0.48; 0.22 | 365 | 18 |

The chosen rule starts at 10 points with 70% of the load, and so lies between the third row and the fourth. Each further gain costs moves, and capacity that a rack's loss needs.

## On the machines

Each run had its own hosts, and included other changes, such as faster commits at the coordinator. So no row isolates this one. Stalls are the longest in seconds, for puts, for counters and reads, and for other ranges.

| Servers | Commit | Withheld, median | A rack is cut off | Survivors evicted within 25 s |
|---|---|---|---|---|
| 30 | Four runs before | 4 to 8% | 3.1-5.3; 4.8-17.5; 3.1-12.5 | One in two of the runs |
| 30 | `8d11fb85` | 1.5% | 4.1; 8.1; 5.1 | 0 |
| 30 | `8d11fb85` | 2% | 3.3; 4.8; 3.3 | 0 |
| 30 | `aa06cef8` | 16% | 5.0; 5.4; 4.2 | 0 |
| 300 | `3f5ac55d` | 5.5% | 20 for the median generator | 4 |
| 300 | `0589eb3d` | 2.7% | 8.2 for the median generator | 0 |

On the harsh hosts, four survivors with 45 to 61% withheld ended the recovery with 48 to 274 ranges, and the healthy ones with 398. Their mean latencies were then alike, at 77 to 146 ms.
On 300 servers, three quarters of the survivors had 323 to 336 ranges. Without a fault, the median generator's p99 was 53 ms, on milder hosts than before.

## What remains

1. **The targets of 2, 4 and 1 s are missed for lack of CPU.** The three logs that we read had left the lost rack after about 80 ms. But most survivors then have 10 to 25% idle, and a mean write latency of 100 to 500 ms while they recover.
2. **There were still 17 evictions for a severe delay on 300 servers, and 122 sheds.** At least three evictions hit a burst that had ended seconds later. A longer timeout would spare those, but a server with 5% of a core would then [stall for 2.8 s](slow-servers.md#what-the-second-run-on-300-machines-showed).
3. **Near saturation, a server's own load causes pressure.** After the rack's loss, 26 of 200 survivors shed load, most with 20 to 30% against a median of 12%. We did not measure whether that helped.

## What failed

- **One share for every emptied server, with half of its capacity restored.** It needs no pressure, but 7 of 8 cases of `rackLossAfterShortDelaysSpreadsOverTheSurvivors` failed, with up to 191 ranges for a limit of 168. That test is right: a server whose burst has ended has capacity that the others need. So a warm server without a history of pressure still takes up to two shares, and the test is unchanged.
- **The first version moved ranges for pressure alone.** It compared servers with a full load that the limited ones had inflated. On the machines, ranges kept moving between survivors for 30 s.
- **We guessed that the pressure equals the withheld share.** It is under half of it, because it omits stalls under 2 ms.

## Rules and figures of release 0.3.0

[One cost](eviction-cost.md) has since replaced the evictions for slowness, and the capacity returns sooner.

A server's *delay* is the longest recent wait of a write, of a timer on its event loop, of a heartbeat or, once it is slow, of a sync. It therefore covers the CPU, the network and the disk. A wait for run reads or for flushes does not count, because it depends on other servers too.

A server is *slow* if its delay is above 100 ms and twice the usual. One that writes 5,000 rows/s and twice the mean is exempt, because its ranges would delay any other server too.
A slow server sheds load in these steps, whose times scale with `slow-timeout`:

1. After 2 s, its *capacity* falls from 100% to 90%, and the balancer moves ranges away. The loss doubles every 0.8 s until the delay is normal. An eviction for slowness sets the capacity to 0.
2. After 4 s of normal delay, a quarantine starts. The more capacity was lost, the longer it is, up to three times as long.
3. The capacity rises to 100% in 60 s. It returns at once if the usual delay exceeds the one that this server had.

Meanwhile the server recovers ranges only if needed, and gets new replicas only if they need its rack. It is evicted if its delay stays high and it releases no range for 1.5 s.

An idle server has a normal delay however little CPU it gets, so its *CPU pressure* limits the load that it receives. Each point above the median costs 3% of a full load, from five points on.
The limit returns over 30 s, and only to 40% of a full load above what the server has. From ten points on, half the delay of a slow server makes it shed down to that limit.

A server is *late* if other servers' logs wait for its replicas. Logs then avoid it, and it receives no more ranges. At most the budget's number of servers count as late.
A failover divides the ranges by spare capacity. The slowest recovery decides the stall, so it omits late servers, and after a single failure the slowest quarter too, unless that adds 5% to the load of the others.
