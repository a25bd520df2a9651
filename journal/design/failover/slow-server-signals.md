# Measuring a slow server, and leaving it as a follower

## Problem

On 300 shared machines, clients waited for up to 6 s at servers that reported 0.7 to 2.1 s, and no report named those servers. A server started a
request's clock when its loop read the request, so it missed exactly the time in which it did not run.

## The wait before a request is read

| Option | Outcome |
|---|---|
| The kernel's receive timestamp | Not built. A descheduled virtual machine's kernel does not run either, and Netty does not expose the timestamp. |
| Clients report their last round trip | Not built. It changes the write frame, older clients would not take part, and a starved client blames every server. |
| `/proc/stat` and `/proc/pressure/cpu` | Not built. They describe the machine, and miss a container's quota, a collector's pause and `SIGSTOP`. |
| The lag of a timer that is due every 23 ms | Chosen. A request that arrives at the due time waits as long. It also works on a server without ranges, which the coordinator needs before it returns load. |

The requests that follow a stall are taken to have arrived evenly during it. `DelayMonitorTest` compares the estimate with the true waits in the simulator, at 20% to 90% of
withheld CPU: the p99 is within 25%, and the CPU pressure within 12 points. The same timer on the idle heartbeat thread gives the CPU pressure.

In one run of four real servers, one was stopped for a third of the time. `status` gave it a pressure of 36% and a p99 of 156 ms, against 2-3% and 13 ms for the others.
Its clients measured 119 ms beyond their linger, of which the server may use 33 ms.

The estimate misses packets that a starved machine drops below its sockets. The heartbeat's round trip and the followers' lags include those.

### Waits that are not the owner's

The median of a tick's writes first included every wait in the scheduler. In `MarkShortageScenarioTest` all three servers wait for flushes, and in 5 of 24 seeds the one that waited longest
shed ranges to peers that were as full. The first guess was the reload of marks, but exempting run reads changed no seed. With the wait for a backlog exempt too, none of the 78 seeds that finish moves a range.

Two of 80 seeds still fail, because the first burst of 4,200 flushes exceeds the delivery timeout of 20 s. Its median was 12.4 s at 72060568, and is now 15.4 s over 24 seeds.
Without recycled run files it is 12.6 s over 12 seeds. Why recycling slows this simulation is not established.

## Followers

The adaptive allowance of [late-replicas.md](../log/late-replicas.md) rose with the stalls of other servers. On 300 machines the median switch came after 155 ms, and one in ten after 474 ms.

The figures are simulated: 30 servers in three racks, a group every 24 ms, and owners without stalls. Each other server loses a random share of its CPU in pauses of 5 to 150 ms,
12% at the median and at most 63%. Then five servers lose power. There were four seeds of 30 s.

| Version | Mean commit, ms | p99, ms | Switches per log and second | Longest stall after the power cuts, ms |
|---|---|---|---|---|
| The adaptive allowance | 10.7 | 117 | 0.04 | 304 to 880 |
| 30 ms after the second acknowledgement, with a budget | 1.5 | 28 | 0.36 | 48 to 67 |
| The same, without the servers that lose over 30% | 1.4 | 17 | 0.33 | 33 to 47 |

The plan was to refuse a switch beyond the budget. A dead follower could then have cost a whole second, just where stalls are common. Each switch beyond the budget doubles the
delay instead, which bounds the rate too. A replica still gets four times its peers' latency. With twice, as in the tables, the five busy servers of `SaturationScenarioTest` switched
98 to 159 times in 30 s without a fault, instead of 14 to 33. The writes that fail after a restart of those servers do not depend on it: 472 to 817 with twice, 256 to 1,035 with four
times, and 164 to 786 without any late switch, in eight seeds each. Each run had five to nine evictions.

With an owner whose own packets were 200 ms late, the fixed delay switched three times before the first remote answer. A switch without any remote answer now counts as a
sample of that latency, which leaves two.

### The faster half

Slowness is a continuum: the median machine lost 7% of its CPU. The next runs use that median, avoid the servers above 30%, and cover seconds 30 to 60 of eight seeds.

| Version | Pauses of 5-150 ms: mean, p99 | Spares per log and second | Pauses of 1-30 ms: mean, p90, p99 |
|---|---|---|---|
| As above | 1.7, 33 | 3.0 | 2.3, 5, 22 |
| Avoid followers whose mean lag is above 1.5 times the median plus 1 ms | 1.6, 33 | Not measured | 2.1, 2, 21 |
| Above 1.1 times the median plus 0.2 ms | 1.5, 19 | 2.6 | 1.8, 2, 20 |
| The same, and spares with a late replica still cover the demand (chosen) | 1.5, 25 | 1.7 | 1.8, 2, 20 |
| The same, and one of the three basic spares too | 1.5, 33 | 1.5 | 1.8, 2, 20 |

Without stalls, a log creates 0.43 spares a second in all versions. We had not expected the churn: each late server devalued a quarter of the pool, so one switch cost six spares.

A slow local disk was suspected for only 10 s at a time, because its probe awaits a running operation, and the logs now leave it before they queue one. Real writes of the
identity file keep it suspected. Four in a row must be late, or a machine that is short of CPU would never clear its disk.

## Any reply announces a failover

A client that wrote to an evicted server waited for its own timer of 400 ms. Every write reply names the map's version.

| Option | Outcome |
|---|---|
| Fetch the map when a reply names a newer one and a request is 100 ms old | Not built. On slow machines both hold all the time, so each move would cost 4,000 requests, and a rate limit would delay the one fetch that matters. |
| On the same condition, ask the replying server for the next change of a *server* | Chosen. It answers at once after an eviction. Otherwise the poll stays pending for up to 32 s, and covers the next eviction. |

In `AnnouncedFailoverScenarioTest`, such a put takes under 160 ms and one location request. Forty changes of the map beside a server that is 130 ms late cost each client at most two.
A client that gets no reply from any other server still waits 400 ms.

`SlowServerScenarioTest` found two more waits, after the eviction of a server whose disk takes a second. That server applies a new map only after a sync, so it held map polls and
credit requests for ranges that it had lost. Leaving a poll whose server lacks an announced change cut the highest latency from 3.9 s to 2.2 s. Treating a held request like a slow reply
brought it under the test's limit of 2 s.

## Heartbeats

The silence timeout follows the gaps between heartbeats. At 300 servers the coordinator's loop was already 48% busy with four a second from each, so the rate is limited
to 2,500 a second for the cluster: twelve for each of up to 200 servers, and eight for each of 300.
