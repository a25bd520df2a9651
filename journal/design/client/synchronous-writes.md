# The latency of one synchronous write

## Problem

One writer with no linger had a p50 of 1.03 ms, against a limit of 0.5 ms for two round trips and a sync. Its p99 was 7 ms.

## Breakdown

The median time of each system call in 1,004 writes, from `perf record` on the system call tracepoints. Three servers ran on four cores
of a busy machine. That and the tracing raised the total to 1.7 ms, so only the proportions count.

| Step | µs | Part of the limit |
|---|---|---|
| The request reaches the relay | 94 | Yes |
| The relay passes it to the loop | 38 | |
| The loop wakes, applies the row and builds the group | 196 | |
| The group reaches the second follower | 144 | Yes |
| That follower's log thread starts to write | 87 | |
| The synced write | 524 | Yes |
| The follower's loop wakes and acknowledges | 64 | |
| The acknowledgement reaches the owner | 75 | Yes |
| The owner commits, and the relay wakes | 105 | |
| The reply reaches the client | 102 | Yes |
| The callback thread runs, and wakes the writer | 168 | |
| The writer's next row reaches the client's loop | 100 | |

The steps that the limit counts take 55%. The rest is seven thread hand-offs of 40 to 60 µs each, and cold code between them. No
step is large. A server sees a few hundred such writes a second, so by calculation its per-group code stays unoptimized for up to a minute.

## Options for the median

Reaching 1.5 times the limit needs about five of the seven hand-offs to go. None of these was built.

| Option | Hand-offs saved | Cost |
|---|---|---|
| The loop sends replies itself | 1 | Netty closes a socket on the relay's thread, so a reply could reach a reused descriptor: another client. |
| Move a synchronous connection to the loop | 2 | Its keep-alives would wait behind a busy loop, and frames would have to stay ordered across the move. |
| Write the log on the loop | 2 | A stalled disk would stop the loop that must detect it. See [log-replica-cost.md](../log/log-replica-cost.md). |
| Spin while a commit is pending | 3 | Four threads would each spin for about 0.5 ms per write, which doubles its CPU. |
| A thread in `join` completes its own future | 1 | Nothing for a writer that uses a callback, as the benchmark does. |

## The tail

In the trace, most gaps above 1.2 ms ended with the return of a synced write. The suspect was the 1 MiB pre-write of new log files.
Pre-writes of 64 KiB while groups are small were tried, and dropped:

| Test | 1 MiB | 64 KiB |
|---|---|---|
| Quiet machine, right after a fleet load: p50, ms | 1.06, 1.11, 1.20 | 1.13, 1.19, 1.30 |
| ... p99 | 8.1, 8.0, 8.0 | 6.4, 7.3, 6.5 |
| A C loop of synced 4 KiB writes on a shared disk: p99 | 3.0, 1.9, 1.5 | 1.7, 1.4, 1.5 |

The second column of the first test also had the changes in [server-cpu.md](../../measurements/server-cpu.md), so neither difference is certain. Without
any pre-write, the C loop's p99 was 1.6 to 2.5 ms. Pre-writes thus explain a small part of the tail at most. The rest is not
explained. The servers used 0.9 to 1.3 cores for 700 writes a second, so compaction after the preceding load is the next suspect.
