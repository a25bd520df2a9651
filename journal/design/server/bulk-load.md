# Bulk loads: starved ranges and false refusals

All runs are `bench --shape bulk` with 8 clients and 6 servers on one shared 32-core machine with a load average of 60 to 105.
Each figure is from one run, so small differences mean nothing.

## Starved ranges

On a quiet machine, some ranges saved nothing for 7 to 8 s while the median latency was 1 s. Two causes were found, and both
need a load that outruns the flushes: `server.memory=384MiB`, or over 3 million rows at 400,000 rows/s. The quiet machine was
not measured again.

### New rows overtook refused ones

The client treated each refusal as a matter of one range. Refused ranges backed off for 50 ms or more, while new rows for other
ranges left at once and took the capacity that the server regained. Requests also became small, and refused rows were sent
again and again.

| Option | Outcome |
|---|---|
| The server queues requests instead of refusing them | Not built. It is fair among clients too, but 8 clients can have 64 MiB in flight to a server, more than its queue limit, so it would still refuse. |
| The client pauses the server after any refusal | Not built. One opening range would delay all others on its server. |
| A separate outcome, `OVERLOADED`, for refusals that concern the whole server | Chosen. The client pauses that server, then sends its oldest rows first, one request at a time. |

| `server.memory=384MiB`, 12 s measured | Before | After |
|---|---|---|
| Longest stall | 4.1 s | 1.1 s |
| Latency p50, p99, maximum | 0.65, 6.9, 12.6 s | 0.84, 4.2, 7.3 s |
| Rows/s | 191,000 | 210,000 |
| Rows per request | 159 | 880 |
| Rows per server CPU second | 25,600 | 35,400 |
| Slowest row in `BackpressureTest`, with 0.5 s of rows in the buffer (virtual time) | 3.9 s | 0.96 s |

### A fixed log limit stopped a server for a whole round of flushes

A server refused writes while its oldest unflushed record was twice `maxLogBytes` old. When a load starts, all ranges have
equally old records, so a server that reached the limit admitted nothing until it had flushed nearly all of them. The limit
now rises from 1.25 to 2 times `maxLogBytes` as overdue ranges are flushed, so each flush admits some writes. The bound on
recovery is unchanged.

| Default memory, 14 s measured, with `OVERLOADED` | Fixed limit | Rising limit |
|---|---|---|
| Longest stall | 6.6 s | 3.0 s |
| Latency p99, maximum | 6.5, 10.3 s | 4.1, 7.4 s |
| Rows/s: mean, slowest second | 339,000, 112,000 | 479,000, 324,000 |
| Server cores | 6.8 | 8.6 |

The machine's other load varied between these runs, so the gain in rows/s is uncertain.

### What remains

Flushes are the limit, and why they lag while cores are idle is not known. Clients compete at random for an overloaded
server, and their rows for the slowest server can fill most of their buffers.

## False refusals

Two runs with default memory got 8,222 and 31,247 `NOT_APPLIED` errors from live servers, some while no request took over 1 s.

| Cause in `HealthMonitor` | Change |
|---|---|
| A client counted as a bulk loader only if its buffer filled while no request was late, and only for 2 s. Against cold servers, some request is always late. | It counts unless unhealthy servers, or a minority of late ones, hold a quarter of the buffer. The memory lasts 10 s. |
| One prompt reply from any server made every server that was 400 ms late unhealthy. | The wait must also be 8 times the mean latency of healthy servers. |
| An unhealthy server recovered only with a reply within 2 s, however slow the others were. | That limit also follows the mean latency. |

The five later runs, all with these changes, had no error. `bulkLoadThatStartsWhileARequestIsLateFollowsItsPolicy` had 1,487
failures before them. The cost: for 10 s after healthy servers block a writer, a slow server is capped after 2 s or more, not 400 ms.

## One synchronous writer

The p99 of 7 ms, against a p50 of 1.0 ms, was not investigated by measurement. By calculation, pre-writing is the first
suspect. A group takes at least one 4 KiB block, so an 8 MiB segment lasts 2,048 writes and needs 24 synced pre-writes of 1 MiB
on its three replicas. If they share a disk, that is one pre-write for every 85 writes, or 1.2%.

## Bulk after other loads

At commit `7654aff`, a bulk load that followed the fleet shape and three peak rates on one cluster saved only 92,000 to 273,000 rows/s, at 21,000 to
40,000 rows per CPU second, with stalls of up to 5 s. The servers used 2.7 to 4.8 cores, so they were waiting. **The cause is not known.** Stored
rows alone do not explain it: a bulk load on a new cluster held 494,000 rows/s through 16 million rows. Compaction of the earlier loads' runs is the suspect.

The low priority of flushes was tested as a cause, on new clusters, in three alternating runs: 47,821, 50,772 and 54,972 rows per CPU second with it, and
50,406, 53,846 and 56,446 without. So it may cost 5% in bulk, and does not explain the drop.

One server's profile on a new cluster, 22 s into the load:

| Thread | Share | Largest parts |
|---|---|---|
| Event loop | 40% | Applying rows 20%, sending groups 4%, sending runs 4% |
| Flushes | 31% | LZ4 8%, reading memtables 7%, creating and publishing files 9% |
| Log | 17% | LZ4 11% |
| Optimizing compiler | 7% | |
| Socket relay | 5% | |

## Flushes shared their threads with the disk

The eight threads of the flush pool also wrote, synced and deleted run replicas, for this server and for its peers. A flush then waited for a thread while
cores were idle. Blocking replica I/O now has up to 48 threads at normal priority, and deletes have four. Enlarging the one pool was rejected: it would
also let 48 recoveries or flushes compute at once, and slow deletes could still fill it. `ArchitectureTest` keeps replica code out of the computation pools.

`bench --shape bulk --clients 4 --verify sampled` ran on new clusters of three servers, alternately, with no other change. The machine's load average was 55 to 98.

| | One pool | Separate pools |
|---|---|---|
| Longest stall, ms | 554, 873, 634 | 434, 586, 640 |
| Latency p99, ms | 922, 1,155, 975 | 664, 909, 602 |
| Rows/s | 341,000, 282,000, 294,000 | 311,000, 276,000, 366,000 |
| Rows per CPU second | 61,000, 55,500, 58,800 | 56,000, 55,800, 60,200 |

Only the latency differs beyond the noise, and this load did not reproduce the stalls of several seconds.

With separate pools at `d18b8cf`, two consecutive default bulk loads of 8 s on six servers had longest stalls of 503 and 508 ms, at a load average of 95 to 144.

## The stalls remain on a dedicated machine

`bench --shape bulk --verify sampled` ran on new clusters of six servers with one virtual disk, alternately within each series.

| Series | Version | Longest stall, ms | Evictions | Failed writes |
|---|---|---|---|---|
| Each run after the deletion of a fleet run's files | 07e0e70 | 5,286; 2,667; 6,461 | 1; 0; 0 | 0; 1,063; 5,352 |
| | `ab09649` | 5,661; 6,326; 4,363 | 2; 2; 1, all for a stalled log | 0 |
| Bulk runs only | `ab09649`, 48 replica threads | 751; 909; 1,512 | 0 | 0 |
| | The same with 8 | 966; 1,033; 1,276 | 0 | 0 |

Four earlier runs with separate pools gave 1,303, 1,162, 888 and 4,842 ms. The guess that 48 threads saturate the disk and cause the evictions was not confirmed: the pool's size
makes no visible difference. In the second series an outside process synced 4 KiB every 50 ms. Its slowest sync took 0.85 s in the run with the longest stall, and at most 0.33 s in the others. So the disk is the
suspect, and background I/O that yields to the log is the next thing to try. An eviction cannot help when servers share the disk. The new code had more of them in the first series, and saved
31,000 to 54,000 rows per CPU second against 43,000 to 59,000. Whether the simpler health policy contributes is not known.

## Row shapes

The bulk shape with 4 clients against 3 servers on 5 cores, 8 s measured, at commit `d7c364c`. Each load ran once on each of
two 8-core VMs, and the VMs differ by up to 2x. No write failed.

| Rows | Option | Rows/s | Rows per CPU second |
|---|---|---|---|
| 1 KB, about 4 columns | | 101,000-133,000 | 35,000-45,000 |
| 1 KB, 1 column | `--columns 1 --fixed-size` | 162,000-213,000 | 55,000-62,000 |
| 1 KB, 100 columns | `--columns 100 --fixed-size` | 53,000-119,000 | 16,000-29,000 |
| 100 bytes | `--row-bytes 100 --columns 1` | 246,000-256,000 | 136,000-189,000 |
| 1 MB | `--row-bytes 1000000 --fixed-size` | 275-427 | 62-92 |
| Incompressible | `--incompressible` | 114,000-123,000 | 31,000-37,000 |
| Ascending keys | `--sequential-keys` | 137,000-143,000 | 42,000-46,000 |

One client wrote 570,000 to 920,000 rows/s of 20 bytes with 1, 8 or 32 threads alike, limited by its three servers.

## Cores

The bulk shape against 3 servers that share three times these cores, 7 s measured, at commit `d7c364c` on a machine with other
load. A server has one event loop, and uses about 2.5 cores at most under this load.

| Cores per server | 1 | 2 | 4 | 8 |
|---|---|---|---|---|
| Rows/s | 176,000 | 386,000 | 454,000 | 483,000 |
| Cores used per server | 1.0 | 1.8 | 2.5 | 2.6 |
