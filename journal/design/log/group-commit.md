# When to cut a log group, and when to wake up

## Problem

The first complete version cut a group every 10 ms and served all sockets on the server's loop. At the fleet shape it spent
about 100 µs per row on the test machines, against a roofline of 37 µs. The profile was flat in user code, and the loop woke
2,500 times a second. Each wake-up ran with cold caches, so the cost was per event and not per row.

## Method

Three servers, 4,000 clients and 20,000 rows/s on one 8-core VM, servers on four cores; 30 s ramp, 60 s warm-up, 35 s
measured. Each pair ran back to back on the same VM, **once**, and the three VMs differed by 20% among themselves. Differences
below about 5% mean nothing. The alternating runs of the whole gain are in [baseline.md](../../measurements/baseline.md).

| Change, by itself | Rows per CPU second | Other effects |
|---|---|---|
| Client sockets on a relay thread that polls every 2.5 ms (`23062a7`) | 9,830 → 9,547 | Loop wake-ups 2,502 → 1,114/s. Get p50 1.9 → 3.7 ms. |
| Delay budget, and sessions in a primitive table (`42615c6`) | 8,013 → 9,557 | Write p99 beyond the linger 51 → 24 ms. Rows per request 1.34 → 1.28. |
| ... of which the log's disk threads, from the delay budget | 76 → 35 ms/s per server | Groups 95 → 35/s. |
| ... of which G1 refinement, from the session table | 60 → 19 ms/s per server | |
| Huge pages for the heap | 11,319 → 11,556 | Kept; within noise. |
| Huge pages for `malloc` | 11,626 → 11,049 | Not kept. |
| Serial collector | 10,905 → 11,498 | p99.9 40 → 56 ms, and most of the gain was less JIT time. Not kept. |
| JDK 25 | 10,049 → 9,867 | |

## The wrong guess

Moderating the polls was expected to save a third of the socket cost. It saved nothing: the cost of a request is the
kernel's work on a socket that has been idle for 0.8 s and is in no cache, about 36 µs here, and two thirds of that is the
reply's `send`. The relay stayed because it lets a server use more than one core for system calls, and because the next
change needed a place to hold requests.

## Fixed against adaptive interval

A fixed interval is wrong at both ends. At 10 ms it doubles the latency of a client with a 5 ms linger, and still cuts 100
groups a second for clients that would happily wait 200 ms. A longer fixed interval breaks the 20 ms latency target. The
fixed version is every commit before `42615c6`.

The linger is the delay that the user accepts for batching, but a client can batch only its own 1.7 rows/s per server. The
same milliseconds on the server batch 6,667 rows/s. So each request now carries a budget, a sixth of the linger, and the client
sends that much earlier. That costs 4% more requests and saves two thirds of the groups, and end-to-end latency falls. A flush
or a zero-linger write has a budget of zero.

Requests spend seven eighths of the budget in the relay, unparsed, not in an open group:

- The loop wakes once for about 150 requests.
- A get rarely finds its row in an open group, which would force an early sync.
- Relays release at multiples of the budget on a shared clock. Otherwise two relays would cause two groups.

The last eighth lets increments that had to read a run join the same group.

**Costs.** Under lingered traffic a get or a synchronous write waits up to 3 ms for the next poll. Latency "beyond the linger"
now has a median of zero, because the group wait has moved inside the linger; compare total latency with earlier versions.

## What is left

Per server, of 520 ms/s: the relay 180 (kernel 140), the loop 165, flush 50, log writes 26, the JIT 50 even after 100 s, and
garbage collection 20. No Java method has more than 1.6% of the samples. The next steps would be `io_uring` for the replies,
which the prototypes found no cheaper, or fewer barriers by holding gets, which costs read latency.

## Rules and figures of release 0.3.0

1. `WritePipeline` gives the mutation the next sequence number of the client's *session*, and queues it for its range.
2. After five sixths of the linger, `WriteSender` sends all rows for one server in one request, as a [UDP datagram](../../../docs/internals/formats/protocol.md#datagrams) if it is small. The server spends the last sixth collecting requests.
3. `WriteProcessor` detects a duplicate, applies the row and adds a log record, in one step.
4. `GroupCommitter` makes the records of all clients one *group*, which `LogWriter` sends to the three replicas of a log *segment*. If one is 30 ms behind the others,
   the log continues on a spare segment. Beyond four such switches and then one a second, each doubles that delay. A log prefers the faster half of the followers that it has measured.
5. When the group and all earlier ones are synced, the reply leaves. A client that waits only for lingered writes reads it at its next timer, within 2% of the linger.
