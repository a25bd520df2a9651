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

The cost: a bulk writer is blocked for up to 10 s before a silent server is capped. Failover usually ends that sooner.

## Mistakes

- Health was first designed per server. A range that refuses forever on a responsive server fills the buffer just as well, so
  such ranges have a share of their own. The cluster simulation then found that a server whose only rows were in that share
  looked idle, and its death did not start a map poll.
- A resolve was refused like a write when its server's share was full, so it answered `UNKNOWN` just when it was needed. A
  randomized test found this on its fourth seed. Resolves are now exempt.
