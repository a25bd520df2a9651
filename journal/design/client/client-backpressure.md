# Client: block for a busy cluster, refuse for a slow server

## Problem

A full buffer has two causes that need opposite responses. If the application outruns the cluster, `write` must block, and a
bulk load must see no error. If one server is slow, `write` must not block, so that server's rows must be refused. From the
client, both look like late replies.

## Admission

| Option | Outcome |
|---|---|
| Route on the caller's thread, and check the server's share before accepting | Not built. The map and health state would be shared between threads, and a blocked writer would get an earlier deadline than rows sequenced before it. |
| Accept the row, then block until the buffer is within its capacity | Chosen. The loop sees each row at once and refuses it if need be, which also unblocks the caller. Sequence order is deadline order, so one list and one timer serve all deadlines. The buffer is exceeded by one row per blocked thread. |

## When is a server unhealthy?

| Rule | Result |
|---|---|
| Never (no cap) | With 6 servers, one delayed 5 s, a 256 KiB buffer and 500 rows/s, the other servers' rows wait over 2 s. `BackpressureTest` keeps this case. |
| After 2 s of silence | Not enough alone, by calculation: at 83 KB/s the slow server fills that buffer in about 1.6 s. |
| After 400 ms | Not used alone: a pause of that length is routine under a bulk load. |
| 400 ms if the writer is paced and other servers are prompt, else 2 s | First version. In the case above, other rows take under 220 ms with a 200 ms linger (virtual time). But a real bulk load on four CPU-starved servers, with requests of 0.4 to 1.3 s, got 3,293 refusals. |
| The same, but the long limit is 8 times the mean latency, from 2 to 10 s; at least 4 s for a server with 4 MiB waiting; 10 s if most servers are late | Chosen. No refusal with simulated latencies of 0.3 to 2.8 s, nor in a real bulk load of 4.1 million rows on a busy shared machine (slowest row 1.1 s). A writer in a tight loop is still blocked for under 3 s in all by one server with a 5 s delay. |

These rules judge write replies, so a bulk writer could be blocked for up to 10 s before a silent server was capped.

## A bound that does not depend on the load

Some detection time is inherent. A bulk writer fills any buffer in a fraction of a second, and the client must then either
block or refuse. Only a signal that bypasses the server's queues can make that choice early.

| Option | Outcome |
|---|---|
| Reserve buffer space for healthy servers | Not built. At 400 MB/s, one silent server of six fills 16 MiB in 0.25 s. |
| An echo call that the server's loop answers | Passed every simulated test, and failed on real processes. With four cold servers on four cores, echoes took 207 ms at the median, 963 ms at p90 and up to 2.4 s, behind 16 MiB of undelivered requests. The bulk load got 277,127 errors. The simulated loop takes no time, so it cannot show this. |
| Scale the limit with the echo latency of other servers | Not built. The bound would depend on the load again. |
| A keep-alive frame that the socket relay answers | Chosen. A full relay stops reading, so it then sends keep-alives unasked to its recently active connections. The same load had no error in 1.4 million rows, with latencies up to 11.5 s. |

The client checks every 50 ms while its buffer is over a quarter full, and ten checks without a frame make a server
unhealthy. It counts checks, not time, so its own pause does not count against a server. A shrinking send queue also counts
as progress, because on a slow link the keep-alive waits behind the requests.

Failover then moved the problem: the rows went to new owners, which refused them during recovery, and a refusal counted as
overload for 10 s. For 10 s after a server's failure, a range that refuses for 400 ms is now capped under any load.

One thread wrote 1 KB rows in a tight loop to five real servers, and one server got SIGSTOP. Three alternating runs:

| Version | Longest block of `write` after the signal | Rows refused |
|---|---|---|
| Before | 1,519 ms; 1,420 ms; under 250 ms | 0 |
| Keep-alives | Under 250 ms in each run | 69,324; 50,653; 73,973 |

The costs:

- A bulk load that used to wait out a server pause of 0.5 to 4 s now gets `NOT_APPLIED` for that server's rows. One test
  required the old behavior for 1.5 s of silence. It now covers a log stall of 1.5 s, a server pause of 350 ms and a client pause.
- Four cold servers, three coordinators and the generator on two cores of a busy machine gave 30,927 errors, with latencies
  up to 22 s. The coordinator evicted a server for a stalled log in that run. The earlier rules had no error and no eviction
  in one run of the same load.

## Blocking only the writers of the slow server

Until a range counts as stalled, its rows could fill the buffer and block every thread. `write` now also returns when its own row has an outcome. A full buffer ends the linger, so a thread that writes
to healthy ranges continues at one row for each round trip. This needs no threshold, fails no row, and keeps the bound of one extra row for each thread.

A thread that writes to the slow server still blocks for 0.5 s or `stallTimeout`, so `FullBufferScenarioTest` still fails. With bounded memory, that thread must either block or lose rows. The test's limits of 0.25 and 1 s
would fail the rows of a bulk load in the pauses of 0.35 and 1.5 s that `BackpressureTest` requires it to survive, unless the defaults change. One bulk load of 900,000 rows on four real servers had no failure with
`stallTimeout` at 0.9 s, and blocked for at most 0.17 s. That load was too light to justify a lower default, given the refusals above.

## Mistakes

- Health was first designed per server. A range that refuses forever on a responsive server fills the buffer just as well, so
  such ranges have a share of their own. The cluster simulation then found that a server whose only rows were in that share
  looked idle, and its death did not start a map poll.
- A resolve was refused like a write when its server's share was full, so it answered `UNKNOWN` just when it was needed. A
  randomized test found this on its fourth seed. Resolves are now exempt.

## A server that is slow in short bursts

A real server was stopped for 400 ms of every 500 ms, and a client with a 256 KiB buffer sent it over half of its 500 rows/s. The
client's rows for other servers waited up to 6.5 s. The server was never silent for 500 ms, and each reply lifted its cap.

The client recorded a block when it ended, and by then the reply had drained that server's share. So no fault seemed to explain
the block, the client took itself for a bulk loader, and each later block renewed that. A simulated test reproduced it, with 9.6 s.

Two rules changed, and were not measured apart. A block within 10 s of a fault does not start the bulk state. A server that holds
over half of a small buffer is capped after 100 ms, which is before the writer blocks. The simulated rows now wait under 20 ms
beyond the linger.

## Rules and figures of release 0.3.0

The buffer holds each write until it has an outcome. When the buffer is full, `tryWrite` fails, and `write` blocks until there is space or its own write has an outcome.
The rows of one failed server could fill the whole buffer, and so block every thread that writes to it. `overflowPolicy` decides whether they may.

**`FAIL_STALLED`**, the default, suits services. Stalled ranges keep at most half of the buffer, in equal parts for each server, and their further rows fail with `BUFFER_FULL`.
Size the buffer so that this half holds the outage that you want to tolerate. For example, if a client writes 1 MiB/s to one server, half of the default 32 MiB lasts about 16 s.
Rows that were sent and are unanswered can grow the buffer by half, and to about twice its size if servers fail one after another.

A range is *stalled* if its server is unreachable or has been silent for 0.5 s. With a full buffer, it is also stalled if its oldest row has waited for `stallTimeout` while its server saved under 1 MiB.
At the moment when a small buffer fills, that wait is shortened to 1 s per MiB of buffer, but to no less than 0.4 s.

**`BLOCK`** suits bulk loads. No row fails for lack of buffer before its deadline, so one stalled server can block its writers until then.
`write` also blocks once a server's backlog exceeds both 1 MiB and what that server saved in the last quarter of `deliveryTimeout`.

Under either policy, `write` also blocks when a table with a [quota](../../../docs/guide/cli.md#quotas) has about 2 s of writes pending, and `tryWrite` fails with `BUFFER_FULL`; `isThrottled(table)` is then true. Writes to other tables do not wait. The rows of stalled ranges count toward that limit until they have waited for a quarter of `deliveryTimeout`. That error and any timeout name the quota.
To learn the quotas, a new client blocks after its first 16 KiB until it has the map, for at most `stallTimeout`.
