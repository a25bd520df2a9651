# Why a failover slowed every range

## Problem

After a SIGKILL at the fleet shape on six servers, the dead server's ranges stalled for 2.1-2.9 s, the other ranges' p99 was
0.5-1.1 s, and each client made 3.2 location requests. The extra requests were a symptom: a client polls the map whenever any
server is 400 ms late.

## Profile

The five survivors, in the 2.2 s after the kill:

| Work | Share of CPU |
|---|---|
| JIT compilers | 63% |
| Event loops and socket relays | 21% |
| Reading, replaying and flushing the log | 12% |

The recovery itself is about 3 CPU seconds. Three things around it cost more:

- **Compilation.** The first refusal, duplicate and map update take branches that the compiled hot paths had pruned. Each server
  then ran several compiler threads, and eight flush threads, at the priority of its event loop.
- **Page faults.** These VMs return free pages to their host, so a first touch costs 3 to 5 ms per MiB. A recovery doubles the heap
  in use, which made collections take 70 to 190 ms.
- **Retries.** About 5,000 pairs of client and range wait after one second, and each retried every 50 ms.

The generator was a fourth cause. Each of its processes holds 2,000 clients, and with one I/O thread it took over 5 s to catch
up after a kill. A worker in its own process has no such queue. Fault runs now use six I/O threads per process.

## Changes

Four servers and the generator on one 8-core VM, which they keep half busy. Each variant ran once on each of six VMs, in rotating
order, and includes the new retry delay. Cells are medians, with ranges. The p99 covers the 10 s around the kill.

| Server options, cumulative | Stall, s | Others' p99, s | Reading the log, s | Location requests |
|---|---|---|---|---|
| As before | 6.0 (4.5-7.1) | 3.2 (1.8-4.1) | 3.4 (2.6-3.8) | 6.4 |
| The heap is touched at start-up | 5.1 (3.3-6.1) | 2.9 (1.5-4.5) | 1.4 (1.2-1.9) | 4.9 |
| Compilers, flushes and compactions yield the CPU | 3.6 (1.9-6.3) | 1.8 (0.5-3.5) | 1.2 (0.7-1.7) | 3.8 |
| Compiled code keeps untaken branches | 3.3 (2.2-3.9) | 1.9 (0.4-2.6) | 1.1 (0.7-1.4) | 2.8 |
| Not chosen: the same with half the log | 2.8 (1.5-4.2) | 1.3 (0.3-2.4) | 0.7 (0.3-1.0) | 2.4 |
| Not chosen: no optimizing compiler | 2.2 (1.2-2.6) | 0.8 (0.2-1.2) | 0.7 (0.4-0.8) | 1.6 |

Three more changes were not measured alone:

- A recovering range asks for a retry after 8 ms for each range that its server still recovers, up to 300 ms. A failover then
  added 18,000 write requests in all. The earlier delay allows 100,000 a second, by calculation.
- A server encodes a map update once. It had encoded the same 200 routes for each of 800 waiting clients, in one task.
- There is one optimizing compiler thread, with less inlining ([server-cpu.md](../../measurements/server-cpu.md)).

All of them together, on the quiet 32-core machine with six servers; three runs each, in rotation:

| Variant | Stall, s | Others' p99 over 10 s, ms | Server cores before the kill |
|---|---|---|---|
| Chosen | 1.21, 1.08, 1.11 | 139, 86, 94 | 3.17, 3.14, 3.08 |
| Untaken branches are pruned | 1.07, 1.12, 1.15 | 111, 94, 148 | 3.10, 3.06, 3.27 |
| All servers in one scheduler group | 1.12, 1.05, 1.01 | 131, 94, 78 | 3.02, 3.05, 3.06 |
| Half the log | 0.87, 0.91, 0.96 | 70, 53, 47 | 3.25, 3.60, 3.23 |

Every run had 1.00 location request per client.

## Decisions

- The lower thread priorities were removed later ([cold-start.md](../runtime/cold-start.md#thread-priorities)).
- Keeping untaken branches gains nothing on a machine with idle cores, and costs no measurable CPU. It stays for the busy one.
- Half the log costs about 7% of the servers' CPU, and later more compaction. `max-log-size` offers that trade.
- Without the optimizing compiler, failover is best of all, and the fleet shape cost 3% more CPU in its first minute. It was not
  chosen because that minute still pays for compilation, and the bulk shape spends its time in Java code. Neither was measured.

## What failed

- **Rehearsing a recovery at start-up.** The guess was that its code is slow because it is cold. Its per-record work took 2.3 CPU
  seconds with tiered compilation and 1.8 with the fast compiler alone, so this was not built.
- **A separate scheduler group for each server** was suspected of defeating the priorities on one machine. The table shows no effect.
- **Compressing the pages that a recovery reads** (commit `a79f6d0`). On 12 separate machines even a second recovery took 0.8-1.1 s
  to read the log, so the guess was that their slow network limited it. Two alternating runs with two kills each gave stalls of
  2.3, 1.6, 2.1 and 1.2 s with compression, and 2.0, 1.2, 1.9 and 1.2 s without. It was removed.

## What remains

A kill takes 0.1 s to detect, 0.05 s to assign, 0.3-0.45 s to read the log, and about 0.5 s to replay, flush, commit and retry. The
largest single item in a holder's profile is the page faults of decompressing into fresh direct memory: 40% of its background
CPU, or about 85 ms on each of eight holders. A resident reserve would remove them for 128 MiB on every server, and was not built.

## Faults on one machine

The fleet shape at 40,000 rows/s, at commit `2f5b883`. Each fault ran three times, each on a new cluster, and the cells give the range. They
cover the 20 s from 5 s before the fault. No write or read of the 4,000 clients failed.

![Rate and latency during three faults](../../measurements/images/faults.svg)

| Fault | Longest stall of its ranges | Other ranges, p99 | Other ranges, max | Location requests per client |
|---|---|---|---|---|
| SIGKILL, and a restart after 8 s | 0.9-1.1 s | 45-66 ms | 156-188 ms | 1.0 |
| SIGSTOP for 8 s | 2.4-2.5 s | 78-94 ms | 180-279 ms | 1.0 |
| Stopped for 400 ms of every 500 ms | 0.5-0.8 s | 3-7 ms | 43-57 ms | 1.6-2.5 |
| SIGKILL at 160,000 rows/s (one run, commit `447c0fb`) | 2.7 s | 442 ms | 1.0 s | 2.3 |

Two more clients had one thread, a 256 KiB buffer and 500 rows/s each, and sent over half of those to the affected server. Its rows beyond
their share were refused, up to 2,579 in a run. Their other rows had no error:

| Small buffers, other ranges | SIGKILL | SIGSTOP | Stopped 400 of 500 ms |
|---|---|---|---|
| p99, ms | 4-14 | 66-188 | 1-3 |
| Max, ms | 86-156 | 172-393 | 28-33 |

The other ranges are slowest in the second of the recovery, when their p99 reaches about 200 ms. Faults in quick succession cost more. In two runs with a
pause 30 s after a SIGKILL, the other ranges' maximum was 0.8 s. [Scale](../../measurements/earlier-scale-runs.md) has failover on separate, busier machines.

```sh
benchmark-hbase/compare run --dir /tmp/compare --output results --server-cpus 0-11 --client-cpus 12-27 --systems rowshard \
  --load 'fault=--ramp 8 --warm-up 39 --duration 21 --io-threads 6 --small-buffer-clients 2' --fault kill@52   # or pause, slow
```
