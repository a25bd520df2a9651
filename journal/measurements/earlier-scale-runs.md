# The first runs on 300 and 100 servers

[scale.md](scale.md) has what broke in them.

## Three hundred servers

These figures are from one run of commit `452dd4d`.

| | |
|---|---|
| Servers | 300 AMD EPYC VMs with 3 cores and an 8 GiB volume. The server is pinned to 2 cores, with `--max-log-size=128MiB`. |
| Coordinators | 3 VMs with 4 cores |
| Clients | 4,000 at 500 rows/s with a 200 ms linger, in 120 processes on 4-core VMs: 1.2 million sockets |
| Tables | 60,000 ranges. Puts expire after 120 s. |
| Network | User-space tunnels, which take about 0.7 core of each server's VM. Processors differ by up to 2x between VMs. |

Nodes start with [`deploy/rowshard-node`](../../docs/operations/deployment.md). Each generator runs one part of the [benchmark](../../docs/internals/benchmark.md):

```sh
bin/rowshard bench --bootstrap-servers $SERVERS --servers 300 --part $INDEX/120 --run-id 77 --json part.json \
  --time-to-live 120 --ramp 110 --warm-up 20 --duration 470 --sample-fraction 0.0015 --verify-delay 50 \
  --watch $KILLED@425-447 --watch $SLOW@462-497 --watch $LOSSY@505-527 --watch $ISOLATED@535-562
```

Latencies are beyond the linger. The median VM was 85% busy, and 21 of the 120 generators saturated at times, which delays
their rows by seconds whatever the servers do. Tables give all generators first, and the other 99 in parentheses.

### Results

| Quantity | Measured | Target |
|---|---|---|
| Saved rows/s, over 470 s | 2,000,382 | 2 million |
| Rows per server CPU second, coordinators and flush included | 16,189; it was 14,609 on 12 servers, at an earlier commit | 90% of that on 12 |
| Write latency, faults included: p50 / p99 | 17 / 449 ms (15 / 131 ms) | |
| Median of each second's p99, in the 5 minutes before the faults | 197 ms | 50 ms: **missed** |
| Disk syncs per request, on the worst server | 0.022 | 0.2 |
| Writes that failed, of 1.09 billion | 11 (0), all with an explicit outcome | |
| Creating 60,000 ranges | 9 s | 60 s |
| Restart after a power loss on every node, with flushed logs | 22 s | 60 s |

All 300,000 counters and 10.9 million appends were exact, before and after the restart, as were 2.2 million puts read back
and 57 million answers checked under load. Another 6,833 checks are **incomplete**: reading back every put of a watched server
doubled its request rate, and those gets timed out.

### Faults

![Throughput, latency and location requests during each fault](images/fleet-timeline.png)

| Fault | Longest stall of its ranges | p99 of other ranges | Location requests per client |
|---|---|---|---|
| Power loss on one server | 8.5 s (4.5 s) | 1,311 ms (156 ms) | 3.1 in the next 6 s; no server had over 1.1% |
| One server's packets 700 ms late, for 24 s | 10.2 s (7.3 s) | 229 ms (139 ms) | 4.4 |
| 1% of one server's packets lost, for 14 s | 11.8 s (4.1 s) | 2,884 ms (295 ms) | 5.9 |
| One server cut off, for 18 s | 7.8 s (5.4 s) | 475 ms (119 ms) | 5.2 |
| Active coordinator killed | none; the next was active after about 6 s | | |

- **Failover misses its 3 s, and its 2 location requests per client.** The dead server was evicted within a second, and its new
  owners took 1.2 to 2.6 s to read its log. The counts include requests caused by ranges that moved back to evicted servers.
- **A slow server does not hold up the others.** The fleet kept 99.98% of its rate. Eight further clients with 256 KiB buffers
  at 500 rows/s had no error, and their p99 on other servers went from 82 to 86 ms. At 300 servers, one server's share of
  their rows was too small to fill those buffers; `BackpressureTest` covers that case.
- Three events were not planned. At second 418 a server whose log had stalled was evicted. At second 505 the eight extra
  clients flushed all 60,000 ranges, which overlaps the packet loss. From second 568 the read-back overloaded one server, which
  shed its ranges.

## One hundred servers

One run of commit `7654aff`, on the same kind of VM, with the default log size. The load was that of 100 servers: 20,000 ranges, and
4,000 clients in 71 processes on 3-core VMs. One server's VM did not start, so 99 servers carried it.

```sh
bin/rowshard bench --bootstrap-servers $SERVERS --servers 100 --part $INDEX/71 --run-id 7 --start-at $START --json part.json \
  --time-to-live 120 --ramp 60 --warm-up 25 --duration 295 --sample-fraction 0.005 --verify-delay 20 --io-threads 2 \
  --small-buffer-clients 4 --watch $KILLED@205-227 --watch $SLOW@242-272 --watch $LOSSY@282-305 --watch $ISOLATED@316-343
```

| Quantity | Measured | Target |
|---|---|---|
| Saved rows/s, over 295 s | 666,706 | 666,667 |
| Rows per server CPU second | 18,267; it was 15,201 on 12 servers, in a shorter run of commit `2037dcc` | 90% of that on 12 |
| Median of each second's p99, in the 2 minutes before the faults | 63 ms | 50 ms: **missed** |
| Disk syncs per request, on the worst server | 0.022 | 0.2 |
| Writes that failed, of 233 million | 0 | |

All 100,000 counters and 2.3 million appends were exact. So were 1.9 million puts read back, which include every put to an affected
range during its watch. No check was incomplete.

![Throughput, latency and location requests during each fault](images/hundred-timeline.png)

| Fault | Longest stall of its ranges | p99 of other ranges | The same, small buffers | Location requests per client |
|---|---|---|---|---|
| Power loss on one server | 7.1 s | 410 ms | 377 ms | 3.2; no server had over 1.3% |
| One server's packets 700 ms late, for 20 s | 7.4 s | 197 ms | 311 ms | 4.1 |
| 1% of one server's packets lost, for 14 s | 0.5 s | 94 ms | 94 ms | 1.7 |
| One server cut off, for 18 s | 4.9 s | 172 ms | 213 ms | 2.7 |
| Active coordinator killed | none | at most 102 ms in any second | | |

- **Failover misses its 3 s, and its 2 location requests per client.** After the power loss, detection took 1.7 s and reading the log 1.2 to
  4.1 s. About eight servers hold a log, and serve it to 32 new owners. The stall shrinks with `max-log-size`. On 36 servers,
  a later change cut the stall after a SIGKILL from 3.4 to 2.2 s, with 1.8 to 1.9 location requests per client.
- **A slow server fills no buffer at the others' expense.** The fleet kept its whole rate. Four clients with 256 KiB buffers sent half
  their rows to that server, and 4,543 of those were refused. Their other rows had no error. The other ranges' p99 rose by more than the
  target of 50 ms, mostly while the evicted server's ranges recovered.

## Sizing

| For | Provide | Basis |
|---|---|---|
| 6,667 rows/s of 1 KB from 4,000 clients | 2 cores and 1.5 GiB for a server | It uses 0.4 core. The rest absorbs recoveries, JIT compilation and the network stack. |
| A coordinator, up to 300 servers | 2 cores and the default memory | With the metadata of day 30, the active one used 0.7 core and 1.4 GB, and a standby 0.3 core. |
| A client process at 17,000 rows/s | 1 core, and a descriptor per client and server | 48 µs per row, generator included |
| Disk | 0.6 KB for each retained 1 KB row with [erasure coding](../../docs/internals/storage.md), and 1 KB without, plus 1.5 GiB of log per server | Values that compress 2.7x |

Keep machines below about 70% busy. On 48 saturated machines, one failover delayed writes on every server for a minute.

## Failover of commit adfeb853

Commit `adfeb853`: 30 servers in three racks, 200,000 rows/s, and a time to live of 240 s, which keeps them merging and coding. Cells are the ranges of three runs.
No healthy server was evicted, and no request failed in the table's faults.

| Longest stall, s | Its puts | Its counters and reads | Other ranges | Targets |
|---|---|---|---|---|
| No fault | 0.1-0.4 | 0.1-0.3 | 0.4-0.6 | |
| SIGKILL | **1.0-1.5** | **2.0-2.9** | **0.6-1.2** | 0.5; 1.5; 0.25 |
| Pause | **1.1-1.7** | **2.0-2.2** | **0.7-1.6** | 1; 2; 0.25 |
| Disk at 30 IOPS | 0.2-0.5 | 0.2-0.3 | **0.4-3.9** | 2; 3; 0.25 |
| Packets 700 ms late | 1.0-**2.7** | 1.4-**3.2** | **0.3-1.0** | 2; 3; 0.25 |
| A rack is cut off, with the active coordinator | **6-10** | **12-15** | **6-8** | 4; 8; 1 |

- Without a fault, the write p99 was **119-213 ms** (target 50). Commit `0793b80` had 39-66 ms on the same machines, but [failed writes](fault-schedule.md#three-runs-beside-0793b80) after a rack's loss.
- When all nodes lost power and started 5 s later, **2, 71 and 6,785** of 10.6 million writes failed (target 0), as did 190-575 reads. The p99 fell below 500 ms **34 to 49 s or more** after the start.
- A client made 0.4-**2.1** location requests for one server's fault (target 2), 3.6-5.0 for the rack (5), and **15-16** for the restart (10).
