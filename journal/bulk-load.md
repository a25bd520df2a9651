# Bulk loads: starved ranges and false refusals

All runs are `bench --shape bulk` with 8 clients and 6 servers on one shared 32-core machine with a load average of 60 to 105.
Each figure is from one run, so small differences mean nothing.

## Starved ranges

On a quiet machine, some ranges saved nothing for 7 to 8 s while the median latency was 1 s. With default memory, the shared
machine did not reproduce that: no range was refused for 0.5 s, and the longest stall was under 1 s. With
`server.memory=384MiB`, the log and the flushes fall behind, and ranges starved. That the quiet machine had the same cause is
likely but was not checked.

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

Clients still compete at random for an overloaded server, and a client's rows for the slowest server can fill most of its buffer.

Servers used only 4 to 5 cores even in runs without sustained refusals, at 200,000 to 260,000 rows/s. The limit was not identified.

## False refusals

Two runs with default memory got 8,222 and 31,247 `NOT_APPLIED` errors from live servers, some while no request took over 1 s.

| Cause in `HealthMonitor` | Change |
|---|---|
| A client counted as a bulk loader only if its buffer filled while no request was late, and only for 2 s. Against cold servers, some request is always late. | It counts unless unhealthy servers, or a minority of late ones, hold a quarter of the buffer. The memory lasts 10 s. |
| One prompt reply from any server made every server that was 400 ms late unhealthy. | The wait must also be 8 times the mean latency of healthy servers. |
| An unhealthy server recovered only with a reply within 2 s, however slow the others were. | That limit also follows the mean latency. |

The two runs with 384 MiB, both with these changes, had no error. `bulkLoadThatStartsWhileARequestIsLateSeesNoError` had 1,487
failures before them. The cost: for 10 s after healthy servers block a writer, a slow server is capped after 2 s or more, not 400 ms.

## One synchronous writer

The p99 of 7 ms, against a p50 of 1.0 ms, was not investigated by measurement. By calculation, pre-writing is the first
suspect. A group takes at least one 4 KiB block, so an 8 MiB segment lasts 2,048 writes and needs 24 synced pre-writes of 1 MiB
on its three replicas. If they share a disk, that is one pre-write for every 85 writes, or 1.2%.
