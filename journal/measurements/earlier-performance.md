# Performance up to commit c903d366

The manual keeps one current figure for each quantity. These are the runs that it listed before, with their comparisons and targets.

## Method

The machine is a 32-vCPU AMD EPYC VM that runs nothing else, with one virtual disk for all replicas, OpenJDK 17 and
loopback networking. All server-side processes share 12 cores, and the generator has 16 others. Both systems sync every
write on three replicas. CPU includes the final flush. Latencies are beyond the linger. No run of Rowshard gave a wrong answer.

## Beside HBase

Commit `7654aff` and HBase ran alternately, three times each, and a run's loads shared one cluster in the order below. Rowshard's cells are
medians with ranges. HBase's give two of its runs.

![Rows per server CPU second](images/efficiency.svg)

| Load | Figure | Rowshard | HBase |
|---|---|---|---|
| Fleet: 40,000 rows/s, 4,000 clients, 1,200 ranges | Rows per server CPU second | 18,717 (18,156-19,150) | 3,297; 3,306 |
| | The same without the final flush | 19,273 (18,695-19,772) | 3,839; 3,855 |
| | Server cores | 2.08 (2.03-2.14) | 10.4; 10.4 |
| | Write p99, ms | 3.5 (3.4-3.5) | 118; 183 |
| | Write p99.9, ms | 6.7 (6.7-7.4) | 254; 291 |
| | Get p99, ms | 8.4 (8.3-8.6) | 99; 182 |
| | Scan p99, ms | 11.3 (10.8-11.8) | 169; 209 |
| | Client CPU per row, µs | 56 (56-62) | 119; 119 |
| | Client allocation per row, KB | 4.0 (4.0-4.1) | 25.8; 25.8 |
| | Creating the tables, s | 0.5 (0.4-0.5) | 34; 34 |
| One synchronous writer | p50, ms | 0.86 (0.79-0.89) | 2.42; 2.10 |
| | p99, ms | 1.8 (1.4-3.7) | 9.8; 7.1 |
| Rising rates, at 1.3 rows per request | Highest rate with p99 within 50 ms, rows/s | 200,000, the highest tried | 25,000; 25,000 |
| | Write p99 at that rate, ms | 27 (24-34) | 24; 31 |
| | Write p99 at 30,000 rows/s, ms | | 166; 713 |
| Bulk, after those loads | Rows/s | 118,831 (92,055-272,606) | 74,065; 68,825 |
| | Rows per server CPU second | 24,737 (21,151-40,084) | 8,892; 8,886 |
| | Longest stall of a range, s | 5.2 (2.6-5.3) | 0.6; 0.9 |
| | Client CPU per row, µs | 13 (9-21) | 17; 16 |
| | Client allocation per row, KB | 3.2 (3.2-3.6) | 7.1; 7.1 |
| One hot counter | Increments/s | 50,100, all that were offered | 635 (582-651) |

Rowshard's bulk load followed 10 million rows, and HBase's 5 million. On a new cluster, commit `447c0fb` saved 492,000 (438,000-505,000) rows/s in
bulk, at 50,772 (47,821-54,972) rows per server CPU second and 7 (6-15) µs of client CPU per row. HBase was not run that way.

Commit `447c0fb` saved 13,435 (13,390-13,914) rows per CPU second at the fleet shape on a second, slower VM, where `7654aff` saved 14,129 in one run. The cold
reads and moves below are from that VM.

At the fleet shape Rowshard receives 31,000 requests/s and writes 211 log groups/s.
HBase's hot counter was driven by 50 clients in a closed loop, because it cannot take
50,000 increments/s. Client figures include the generator, which takes under 1 µs and allocates about 1.1 KB for each row.

```sh
benchmark-hbase/compare run --dir /tmp/compare --output results --server-cpus 0-11 --client-cpus 12-27 \
  --load 'fleet=--ramp 30 --warm-up 60 --duration 20' --load 'sync=--shape sync --warm-up 10 --duration 4' \
  --load 'peak=--rate 200000 --linger 40 --ramp 3 --warm-up 4 --duration 8 --verify sampled --sample-fraction 0.001 --verify-delay 1' \
  --load 'bulk=--shape bulk --warm-up 5 --duration 8 --verify sampled'
```

The rates were 120,000, 160,000 and 200,000 for Rowshard, and 30,000 down to 15,000 for HBase, with the linger in inverse proportion. HBase had
one p99 of 100 ms at 15,000. The measured phases are short, so little of either system's compaction of old data is included.

## Server CPU

The fleet shape on six new servers, with `bench --ramp 10 --warm-up 60 --duration 30 --verify sampled` and the same generator. Cells are medians
and ranges of four alternating runs. The new commit is 2% behind, and lower in three of the four pairs; the target is 20% ahead.

| | `0793b80` | `890cf624` |
|---|---|---|
| Rows per server CPU second | 17,550 (16,208-18,018) | **17,248** (16,182-17,589) |
| Write p99, ms | 4.0 (3.7-4.6) | 4.3 (4.1-5.6) |
| Get p99, ms | 10.3 (9.8-11.5) | 12.1 (11.9-13.9) |
| Socket relays, ms/s | 865 | 793 |
| Event loops, ms/s | 778 | 793 |
| Compilers, ms/s | 188 | 221 |
| Flushes and their replicas, ms/s | 181 | 210 |
| Log writes, ms/s | 109 | 109 |
| Coordinators, ms/s | 57 | 64 |
| Final flush, CPU seconds | 6.7 | 8.6 |

In a profile, the kernel has 46% of a server's CPU, and sending replies alone has 20%. The [journal](server-cpu.md) has the rest.

## Roofline

`benchmark/roofline/measure DIR` measures these limits; three runs.

| Limit | Median (range) |
|---|---|
| CPU of a Netty server that only acknowledges, at 4,000 connections and 5,000 requests/s | 23.6 µs per request (23.3-25.4) |
| Loopback round trip | 104 µs (98-111) |
| Synced 4 KiB write, three files at once | 301 µs (218-305) |
| Sequential `O_DIRECT` writes | 2,164 MB/s (2,010-2,343) |

| Server CPU per row at the fleet shape | µs |
|---|---|
| RPC: 23.6 µs for 1.28 rows | 18.4 |
| Log on three replicas, one group per 10 ms | 10 |
| Memtable, flush and one compaction | 7.4 |
| Replicating runs | 1.7 |
| Total: **26,600 rows per CPU second** | 37.5 |
| Rowshard, which also serves reads and runs three coordinators | 53.4 |

Only the first term was measured on this machine; the others come from minimal prototypes on a machine of the same type.
A synchronous write needs two round trips and one sync, 0.5 ms.

## Faults on separate machines

The fleet shape at 200,000 rows/s on 29 servers in three racks, with 3 coordinators and 24 generators. Each server is pinned to 2 cores of a 3-core VM,
whose user-space network takes about another core. Processors differ by up to 2x. Each column is **one run** on the same machines; that of
`0793b80` lost its thirtieth server at second 100. No answer was wrong.

| Fault | Figure | `0793b80` | `1bf5edce` | Target |
|---|---|---|---|---|
| One server loses power | Longest stall of its puts; counters; other ranges, s | 2.5; 2.5; 2.8 | **1.6; 3.3; 1.0** | 1; 2; 0.25 |
| | Location requests per client | 1.3 | 1.9 | 2 |
| A rack is cut off for 35 s, with the active coordinator | Failed writes | 297,187 | 0 | 0 |
| | Longest stall of its puts; counters; other ranges, s | 30; 30; 30 | **10; 17; 15** | 4; 8; 1 |
| | Bytes sent per saved row (1,100 when steady) | 2,310 | 1,151 | 1,320 |
| | Location requests per client | 52 | **6.9** | 5 |
| All nodes lose power, and start 5 s later | Failed writes | 2,314,092 | **772,215** | 0 |
| | Bytes sent per saved row | 4,103 | 1,234 | 1,320 |
| | Location requests per client, in 50 s | 96 | **65** | 10 |

In one run of `454c1150` with these faults in turn, no write failed, and only the faulty servers were evicted:

| Longest stall, s | Its puts | Its counters and gets | Other ranges | Targets |
|---|---|---|---|---|
| SIGKILL | 3.1 | 3.7 | 4.2 | 0.5; 1.5; 0.25 |
| Pause | 1.7 | 3.0 | 0.9 | 1; 2; 0.25 |
| Disk at 30 IOPS | 3.7 | 5.8 | 4.3 | 2; 3; 0.25 |
| Packets 700 ms late | 3.1 | 5.4 | 5.9 | 2; 3; 0.25 |

```sh
bin/rowshard bench --bootstrap-servers $SERVERS --servers 30 --time-to-live 240 --part $INDEX/24 --start-at $START --io-threads 2 \
  --ramp 40 --warm-up 30 --duration 220 --watch $VICTIM@84-100 --watch $RACK@131-170 --watch $ANY@206-260 --json part.json
```

The faults came at seconds 86, 133 and 208. The [journal](fault-schedule.md) has the earlier runs and the profile.

The next cells are single runs on four such servers, each version on its own machines. The new one is `eccf1a43` with the JVM options of `429ca9a7`.

| Load | `0793b80` | New |
|---|---|---|
| 10,000 rows/s, all disks at 8 MiB/s for 47 s: rows/s in the worst 5 s; evictions | 2,969; 2 | 9,014; 0 |
| 2,000 rows/s beside a bulk load, disks at 125 MiB/s: p99, ms; evictions | 807; 1 | 108; 0 |
| That bulk load: rows/s (116,617 alone on `0793b80`); longest stall, s | 140,011; 5.0 | 111,317; 10.8 |

## Retained data

`bench --shape equilibrium --time-to-live 200 --ranges-per-server 10` on 12 such servers with `max-log-size=3MiB`; one run each. The new version's machines
were about 14% slower. The [model](../../docs/internals/benchmark.md) extrapolates to 30 days.

| | `0793b80` | `36c7f002` with those options |
|---|---|---|
| Bytes of runs per live put, over all machines (target 550) | 1,536 | **606** |
| Rows per server CPU second | 12,118 | **9,084** |
| Write p99; get p99, ms | 79; 86 | 146; 135 |

Beside HBase, on six servers that share 15 cores of one machine, in three alternating runs. A row is rewritten about once, and flushes are a third of their
usual size. HBase was saturated, and in one run it returned a counter value that was too low.

| | `7ab96f9f` | HBase | Target |
|---|---|---|---|
| Rows per server CPU second | 11,602 (10,712-13,142), or **4.0x** | 2,926 (2,896-3,481) | 6x |
| Write p99, ms | 5.9 (5.3-9.7) | 4,424 (1,573-6,783) | 20 |
| Get p99, ms | **17.9** (15.7-23.6) | 3,555 (1,049-5,472) | 15 |
| The model's rows per CPU second for this run | 12,656 | | Within 15% |
| The model's for day 30 | **13,605** | | 18,000 |

```sh
benchmark-hbase/compare run --dir /tmp/compare --output results --server-cpus 0-14 --client-cpus 16-31 \
  --rowshard-set server.max-log-size=3MiB --hbase-set hbase.hregion.memstore.flush.size=4194304 \
  --load 'eq=--shape equilibrium --time-to-live 45 --ranges-per-server 10 --ramp 30 --warm-up 70 --duration 20 --verify-delay 1'
```

## Coordinators at 300 servers

`FleetLoad`, in the coordinator's tests, runs 300 model servers that commit 1,800 manifests a second over 60,000 ranges. Three real coordinators
have default settings and share one disk. Other work loaded the 32 cores; its load average is in parentheses. A failover lasts from
the signal to the active coordinator until its successor logs that it is active. The target is 2 s.

| Commit `3c4f2449` | 6 runs per range | 80 runs per range, as at day 30 |
|---|---|---|
| Failover after SIGKILL, s | 1.93 (71), 1.44 (69), 1.02 (62) | 1.97 (56), 1.53 (59), 1.67 (55) |
| Failover after SIGSTOP, s | 1.93 (66), 1.95 (67), 1.83 (61) | **2.09** (53), 1.99 (53), **2.03** (53) |
| Longest commit, s | 3.6 | 4.9 |

These failovers evicted no server. While the table was created, 2 and 14 model servers, which share one process, fell silent and were evicted.

Runs that a merge replaced before their commit have since been deleted at once. The next figures are single runs on one busy machine, with `benchmark/probes/run space` and `lookups`
for all but the first.

| Figure | Result | Target |
|---|---|---|
| Bytes of runs per live put: that shape at 16,000 rows/s on 12 servers, apart from 1.7 GB of logs | 519-537; 570-589 before | 550 |
| Peak size during ten random overwrites of 500,000 rows, over the live size | 1.6 | 2 |
| Time until an idle table frees the space of a tenth of its rows, or of all, s | 195; 180 | 600 |
| Reads per get or cold increment, with filters of four times their cache: keys of a device and a time; random keys | 1.8; 2.8 | A few |

## Overload and outages

Each row is one run of `bin/rowshard-check stress SCENARIO` on four servers, or two where it has two values. [Benchmark](../../docs/internals/benchmark.md)
defines the scenarios. The commit is `ab09649` or a little earlier. None had a crash, a wrong answer, or an eviction without an injected fault. The other table's target is a p99 of 100 ms.

| Scenario | Other table's p99, ms | Result |
|---|---|---|
| `WIDE_COUNTER_ROW` | 26 | All 200,000 saved in 1.6 s |
| `NEW_COUNTER_COLUMNS` | 31 | All 50,000 saved in 0.6 s |
| `BILLING_REPLAY` | 96 | All 1,200,000 saved in 7.5 s |
| `UNREAD_RESPONSES` | 10 | The slowest small get takes 40 ms. |
| `SHORT_LIVED_CLIENTS` | 63; 79 | |
| `LARGE_ROW_READS` | 58; 64 | |
| `WIDE_PUTS` | **125; 164** | A 16 MB mutation is one step and one log record. |
| `LARGE_CELL_APPENDS` | **239; 514** | The first append after a flush rewrites its cell. |
| `TABLE_CHURN` | **480; 287** | Log writes wait behind the syncs of thousands of tiny runs. |
| `SUSTAINED_OVERLOAD`, five minutes | **342** | 96% of the peak of 646,000 rows/s; p99 26 ms before and 18 ms after |
| `BURSTS_KILL`, `_PAUSE`, `_THROTTLE` | | No row of an unaffected range fails. |
| `BULK_LOAD_KILL`, `_PAUSE` | | No row fails. |
| `FLEET_OUTAGE` | | No write fails. Latency is normal 5 s after the last range opens. |
| `MANY_RANGES_OUTAGE` | | Every outcome comes within 0.3 s of its deadline. The 60,000 ranges take up to a minute to open. |

| Clients, relative to usual | CPU while down | Requests while down | CPU in recovery | Requests in recovery |
|---|---|---|---|---|
| `FLEET_OUTAGE` | 0.85 | 0.24 | **1.5** | 0.28 |
| `MANY_RANGES_OUTAGE` | 1.0 | 0.04 | **7.4** | **1.4** |

## Other loads

Each figure in this section is one short run, of commit `2bd276d` unless stated, so compare it only within its table.

### JDK and TLS

The fleet shape after 35 s of warm-up, which is too short for the JIT compiler to finish.

| Setup | Rows per CPU second | Write p99, ms | Client CPU per row, µs |
|---|---|---|---|
| JDK 17 | 14,501 | 4.3 | 72 |
| JDK 25 | 15,544 | 4.7 | 64 |
| JDK 17 with TLS | 11,697 | 6.2 | 88 |

### Counters, appends and reads

100 clients, a 10 ms linger and 3 s measured, on servers that had just started. Every load held its offered rate.

| Load | Writes/s | Write p99, ms | Read p99, ms |
|---|---|---|---|
| Increments of 10 million counters | 40,000 | 5.6 | 6.4 |
| Increments with idempotency keys | 40,000 | 4.2 | 5.1 |
| 512-byte appends to 100 rows | 5,000 | 3.8 | 4.0 |
| The fleet mix with 40,000 gets/s | 40,000 | 7.2 | 7.5 |
| The fleet mix with 4,000 scans/s of 10 rows | 40,000 | 11 | 12 |

### YCSB

32 threads, 60,000 records and 60,000 operations, including the client's start-up. Every operation and integrity check
returned `OK` on both systems.

| Operations/s | Load | A | B | C | D | E | F |
|---|---|---|---|---|---|---|---|
| Rowshard | 7,732 | 11,420 | 17,306 | 27,624 | 23,904 | 10,815 | 12,579 |
| HBase | 2,609 | 5,826 | 11,385 | 14,833 | 13,727 | 4,314 | 7,212 |

## Large rows

`SERVER_COUNT=4 benchmark/probes/run rows /tmp/rows` times gets and scans of rows from 1 KB to 500 MB, and checks every cell. In three runs on
a shared, overloaded machine with 32 cores, a get took 0.4 to 1.0 s for 125 MB and 2.0 to 2.6 s for 500 MB, while the row was being incremented.

## Cold reads and moves

`benchmark/probes/run` measures both beside the fleet shape on six servers, with 16 cores for the servers and 16 for the clients. These runs are of
commit `57b994b`.

```sh
benchmark/probes/run load /tmp/cold && benchmark/probes/run reads /tmp/cold
benchmark/probes/run moves /tmp/moves
```

The table has 19.3 GB of rows, twice the servers' total `memory`, and runs are read with `O_DIRECT`. One client sends 500 gets a second for
random rows for 15 s. A new JVM then scans 1 GB three times. Every value is checked.

| Run | Get p50, ms | Get p99, ms (target 10) | Scans, MB/s (target 200) |
|---|---|---|---|
| 1 | 3.8 | 8.7 | 277, 380, 399 |
| 2 | 3.5 | 7.8 | 325, 416, 387 |
| 3 | 3.6 | 12.9 | 304, 394, 399 |

A move's stall is the longest write to its range, from a client that writes every 20 ms with no linger. Each of three runs grew from 6 to 12
servers, restarted six in turn and decommissioned one. No write failed. Short builds shared four of the clients' cores in each run.

| Run | Moves sampled | p50, ms | Longest during the growth, ms (target 200) | Longest after it, ms |
|---|---|---|---|---|
| 1 | 160 | 54 | 182 | 148 |
| 2 | 176 | 67 | 252 | 105 |
| 3 | 179 | 82 | 318 | 161 |

During the growth, six new JVMs start and compile on the servers' cores. The ingest's longest stall of any range was 0.5 to 0.7 s.

## Targets

| Target | Result | Met |
|---|---|---|
| Fleet: 5x HBase's rows per CPU second | 5.7x; 5.5x in the worst pair of runs; 5.0x without the final flush | Yes |
| Fleet: 70% of the roofline | 70.3% by the median; 68% in the worst run | By the median |
| Fleet: p99 20 ms, p99.9 50 ms | 3.5 and 6.7 ms | Yes |
| Highest rate with p99 within 50 ms: 5x HBase | At least 200,000 rows/s, against 25,000 to 30,000 | Yes |
| Bulk: 6x HBase's rows per CPU second | 2.8x after other loads; 5.7x with Rowshard alone on a new cluster; [profile](../design/server/bulk-load.md) | No |
| Synchronous write: p50 within 1.5x of the limit | 1.7x; [profile](../design/client/synchronous-writes.md) | No |
| Hot counter: 50,000 increments/s, exact | 50,100 | Yes |
| Client: a third of HBase's CPU and allocation | CPU 47% (fleet) and 81% (bulk); allocation 15% and 45%; [profile](../design/client/client-threads.md) | Only the fleet's allocation |
| Cold get p99 under 10 ms; scan of 200 MB/s | 7.8, 8.7 and 12.9 ms; 277-416 MB/s | Gets by the median |
| Graceful move under 200 ms | At most 161 ms in drains and a decommission; 182-318 ms while six new servers start | Not during growth |

## A new cluster before 0.3.0

The fleet shape at 40,000 rows/s, in three runs that alternated with the earlier commit `07e0e70`. The target was 1.2 times its rows per CPU second.

| Figure | `30c9edcc` | `07e0e70` |
|---|---|---|
| Rows per server CPU second | 15,990 (14,747-18,070), or **0.89x** | 17,996 (16,050-18,628) |
| Write p99, ms | 5.1 (4.2-5.3) | 3.5 (3.4-5.5) |
| Get p99, ms | 13.1 (11.8-14.3) | 9.7 (9.5-11.8) |

```sh
benchmark-hbase/compare run --dir /tmp/compare --output results --systems rowshard --server-cpus 0-11 --client-cpus 12-27 \
  --load 'fleet=--ramp 10 --warm-up 60 --duration 30 --verify sampled --verify-delay 1'
```

The same load shows what the fixes of 0.2.0 cost, in three alternating runs on 32 shared cores. Other tenants delayed all but the first pair, in which the cost is 10%.

| Figure, by run | `403d07d1` | `a0193c9c` |
|---|---|---|
| Rows per server CPU second | 16,593; 13,670; 14,864 | 18,491; 13,428; 15,397 |
| Write p99, ms | 4.9; 8.5; 5.0 | 3.8; 13; 4.8 |

## Day 30 during the work on 0.3.0

These figures are **modelled, not measured**: [`bench model`](../../docs/internals/benchmark.md#model-of-retained-data) at commit `6b261387`, for a time to live of 30 days.

| Options | Rewrites per row | Stored bytes per live row | Rows per server CPU second (target 18,000) |
|---|---|---|---|
| None | 1.99 | 501 | **13,016** |
| `--cold-redundancy 3`, as below nine machines | 1.99 | 978 | **12,894** |
| `--unordered-keys` | 3.77 | 501 | **8,338** |

For a [run of 30 minutes](../design/storage/background-cpu.md#day-30) with flushes of production size, the model was **17% too high**: it omits scans and the rewriting of append rows.

The measured counterpart shortens the time to live to 45 s, with smaller flushes. Commit `adfeb853`, three alternating runs on 15 cores:

| Figure | Rowshard | HBase 2.6.4, saturated | Target |
|---|---|---|---|
| Rows per server CPU second | 11,693 (10,934-12,181), or **3.6x** | 3,268 (3,218-3,318) | 6x |
| The model's, for this run | 11,902 | | Within 15% |
| Write p99, ms | 5.9 (5.7-6.4) | 2,818 (1,417-3,162) | 20 |
| Get p99, ms | **16.6** (16.2-17.7) | 2,114 (1,057-2,261) | 15 |

```sh
benchmark-hbase/compare run --dir /tmp/compare --output results --server-cpus 0-14 --client-cpus 16-31 \
  --rowshard-set server.max-log-size=3MiB --hbase-set hbase.hregion.memstore.flush.size=4194304 \
  --load 'eq=--shape equilibrium --time-to-live 45 --ranges-per-server 10 --ramp 30 --warm-up 70 --duration 20 --verify-delay 1'
```

With `--rate 16000` on 12 servers, that shape stored 539 to 543 bytes per live put at a time to live of 600 s, and **572 to 576** at 200 s. The target is 550.
Both exclude logs, and are single runs of commit `ba134eb4` on a busy machine.

## A new cluster during the work on 0.3.0

Each commit and release 0.2.0 (`1a56ca9f`) ran alternately, three times each, with several clusters of three servers at 20,000 rows/s at once. The fleet shape is commit `116c4c6c`, with 5 cores for each cluster
and 5 for each generator. The host withheld CPU in two runs of 0.2.0; against the third, the ratios are 1.06x and 0.84x. The shortened equilibrium is commit `695f53ab`, with 8 and 8 cores.

| Shape | Figure | 0.3.0 | 0.2.0 | Target |
|---|---|---|---|---|
| Fleet | Rows per server CPU second | 18,489 (18,448-19,306), or **1.16x** | 15,946 (15,607-17,494) | 1.4x |
| | The same without UDP | 17,041 (16,979-17,703) | | |
| | The same with TLS | 16,317 (16,247-17,778), or **12%** less | 13,468 (13,135-15,684) | 10% |
| | Client CPU per row, µs | 41 (40-41), or **0.78x** | 52 (49-54) | 0.6x |
| | Write p99, ms | 4.5 (3.4-5.1) | 5.9 (4.4-6.2) | |
| | Get p50, ms | 1.4 (1.3-1.4) | 5.1 (4.8-5.3) | |
| | Get p99, ms | 8.2 (7.6-9.2) | 13.3 (12.1-14.3) | |
| Equilibrium | Rows per server CPU second | 13,034 (12,582-14,509), or **1.07x** | 12,168 (11,107-12,710) | 1.5x |
| | Write p99, ms | 3.3 (2.7-4.0) | 7.1 (5.4-13.5) | |
| | Get p99, ms | 14.5 (13.8-14.5) | 26.4 (20.0-26.4) | |

```sh
options='--java-option=-XX:+UseParallelGC --java-option=-Xms4g --verify-delay 1'
bin/rowshard bench $options --ramp 10 --warm-up 65 --duration 25 --verify sampled
# On a cluster that was started with --set server.max-log-size=3MiB:
bin/rowshard bench $options --shape equilibrium --time-to-live 45 --ranges-per-server 10 --ramp 25 --warm-up 65 --duration 25
```

The roofline is about 26,600 rows per CPU second. Half of that CPU is RPC: `benchmark/roofline/measure` finds 23.6 µs per request for a Netty server that only acknowledges over TCP.
UDP gains 9% on loopback, but showed [no gain](../design/runtime/datagrams.md#thirty-servers-the-relays-gained-nothing) in one run on separate machines.
