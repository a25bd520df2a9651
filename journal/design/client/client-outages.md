# Client: outages, retries and stalled ranges

## Problem

After a restart of all nodes, clients kept failing writes long after the ranges had opened. Each redirect visited every waiting range,
each refusal set its own timer, and reads retried separately: 1,000 gets to a dead server made 162,651 attempts in 20 simulated seconds.
Five rules guessed whether the application was a bulk load ([client-backpressure.md](client-backpressure.md)).

## Design

- Events update state and request a step; one step per loop iteration routes and sends. The cache reports the IDs of changed ranges.
- `ServerState` has five states, shared by writes and reads. A server without a connection gets only a probe.
- `RetrySchedule` gives every retry its delay: the hint, plus jitter that grows with the time that the work has waited.
- The application chooses the `OverflowPolicy`, and `StallPolicy` has the one definition of a stalled range.

The code did not shrink. The classes for health, retries, routing and sending had 1,899 lines without comments and imports, and have 2,209.

## What counts as stalled

These options were rejected by calculation against `BackpressureTest`, and not built.

| Option | Why not |
|---|---|
| No reply for a timeout | A server that runs for 100 ms of every 500 ms replies in time, and still fills the buffer. |
| The oldest row's age alone | A healthy cluster that needs 10 s for a full buffer would fail rows. Hence the minimum progress of 1 MiB. |
| One timeout of 2 s | A steady writer fills 256 KiB in 0.7 s. |
| One timeout of 0.4 s | Cold servers take longer for a bulk load's first requests. |
| A hard share for each server | With every server down, a busy server's rows would fail although the buffer is mostly empty. |

So the timeout follows from the buffer's size, and the short minimum applies only when the buffer first fills.

## Rows in flight to several silent servers

A sent row cannot fail as `NOT_APPLIED`, and each server may have a quarter of the buffer in flight. In `BackpressureTest`, four silent
servers held 94% of the buffer, and a healthy range got the rest. Only the last option was built.

| Option | Outcome |
|---|---|
| Limit all rows in flight to half of the buffer | Silent servers exhaust the limit, and healthy rows are then buffered but never sent. Giving each server a fraction of what remains only slows that down, and halves a healthy bulk load's bytes in flight. |
| Fail the excess as `UNKNOWN` | A pause of 0.5 s would make the application resolve increments that were about to be saved. |
| Extend the buffer by the excess, without a bound | A partitioned client that writes in key order would leave up to 8 MiB with each server in turn. |
| Extend it by at most half | Chosen. Servers that fail together hold at most the whole buffer, so the other ranges keep their half. |

No policy covers every sequence of failures: each request to a healthy server may be the next to get no answer, so bounded memory, no early
`UNKNOWN` and no blocking cannot all hold. The client gives up the last, at 1.5 times the buffer.

## Measurements

`bin/rowshard-check stress`, four servers, one run for each row. The 32-core machine was shared, with a load average of 45 to 130, so
only large differences mean anything. CPU and requests are relative to the same run before the kill.

`MANY_RANGES_OUTAGE`, with 60,000 ranges and a deadline of 30 s:

| Client | Last range opens | Slowest outcome | Failed | CPU: down; recovery | Requests: down; recovery |
|---|---|---|---|---|---|
| Old | 76 s | 94.7 s | 435,280 | 4.1; 21 | 0.46; 0.08 |
| New | 73 s | 30.7 s | 164,347 | 1.8; 6.7 | 0.06; 1.15 |
| Also paced retries and batched draining (chosen) | 91 s | 31.3 s | 232,428 | 0.8; 3.6 | 0.06; 1.13 |

The last two changes were not measured apart, but each affects one phase. With nothing lingering, every row had woken the loop. And
with one row in each of 13,000 ranges, each retry had resent the whole buffer. Latency was normal as soon as the last range opened.

`FLEET_OUTAGE`, with 4,000 clients in one process:

| Client | Last range opens | Slowest outcome | Failed | CPU: down; recovery | Requests: down; recovery | Normal after |
|---|---|---|---|---|---|---|
| Old | 27 s | 39.5 s | 315,817 | 1.9 over both | 0.85 over both | 25 s or more |
| New, probes within 2 to 4 s | 28 s | 29.7 s | 0 | 1.3 over both | 0.53 over both | 24 s |
| Probes within 4 to 8 s | 30 s | 30.9 s | 3,942 | 1.6; 1.6 | 0.53; 0.49 | 2 s |
| The same, under a profiler | 27 s | 30.0 s | 7 | 1.4; 1.3 | 0.53; 0.55 | 1 s |
| Map requests as the only probe, fewer checks, jitter up to 1 s instead of 2 s | 24 s | 29.1 s | 0 | 1.06; 0.85 | 0.35; 0.15 | 5 s |
| Also paced retries and batched draining (chosen) | 33 s | 31.6 s | 53,520 | 1.2; 1.5 | 0.34; 0.42 | 4 s |

The servers also changed between these runs. They took 9 to 18 s to start and recover, which decides whether writes fail.

No `BURSTS` scenario failed a row of an unaffected range, in two runs each. The old client did not either, so they do not reproduce that fault.
`BULK_LOAD_PAUSE` and `BULK_LOAD_KILL` saved 5.5 to 7.6 million rows without an error. In a bulk load of 100-byte rows, alternating, the client
took 6.4, 5.0 and 4.0 µs per row before, and 4.7, 4.8 and 4.7 µs after.

## What failed

- **A map request as the probe.** A scenario that drops map requests then stopped the writes to a cached range. The probe is now a get of no range.
- **Suspecting an owner by the write's age.** After a power loss, a new owner's first refusal cost a third map request. It now counts from the first refusal.
- **Assuming that fewer requests mean less CPU.** Half the usual rate, all of it refused connections, cost 1.6 times the usual CPU.
- **A lower rate while every range answers `RETRY`.** A simulated client at 10 rows/s sends 309 requests in 20 s instead of 176; the old one sent 234.
  Each new range's first attempt comes on top of the retries. Holding those back would delay the healthy ranges of the same server, so only `OVERLOADED` does it.

## Profiles

These are from `perf`, on the shared machine at a load average of 60 to 80. Use `-XX:-MethodFlushing`: an outage deoptimizes the write path, and
the JIT's symbol map otherwise names the wrong methods.

- **Fleet, down.** About half of the CPU goes to refused connections, at roughly 150 µs each. Stack traces took 80 to 156 ms/s.
- **Fleet, recovery.** The clients reconnect, move the buffered rows to their new owners and deliver the backlog, at up to twice the usual CPU.
  The recovery figure depends on how much of that precedes the last range's opening.
- **60,000 ranges.** Waiting costs 55 ms/s, against the usual 155. Failing 6,000 writes per second raises that to 340, with 100 in callbacks.
  Retries of unopened ranges and map updates raise it to about 600.

| Change | Effect |
|---|---|
| Poll a stopped cluster every 1 to 1.5 s, instead of backing off from 20 ms to 2 s with full jitter | 7,027, 7,211 and 7,055 attempts/s before; 5,112 and 5,222 after. By calculation, the mean wait for the next poll stays at 0.65 s. |
| No stack trace for a refusal, or for a failure in `EventLoop.observe` | Not measured apart. Netty still captures its own. |
| Both | The fleet's CPU while down, relative to usual: 1.04, 1.06 and 0.93 before; 0.98 and 0.96 after. That is within the noise. |
| Round the expiry timer up by at most 4 ms | While writes expire, system calls took 123 ms/s before and 90 after, of 342 and 318; one run each. The guess that wake-ups were most of that cost was wrong. |

## What remains

With 60,000 ranges, recovery still costs three to four times the usual CPU. Much of a retry's cost is per range, not per byte, so a batch without
rows would remove only a part. A server that reports which ranges have opened would remove the retries, and that needs a protocol change.

## The resulting probes

A server whose connection failed gets only probes: at once, after a backoff, and when the map assigns it a range. While all ports are closed,
one map request every 1 to 1.5 s replaces them. After a planned move, the former owner's refusal names the new one; the client resends at once,
and fetches the map 4 to 12 s later.

## Rules and figures of release 0.3.0

A client has at most 64 reads in flight to a server, and queues the rest. A read of a range that is recovering or moving waits on the server.
With over 65,536 calls outstanding, a read fails with `BUFFER_FULL` if 1,024 already wait for its server. At 81,920, every call but a write, `flush` and `close` does;
`flush` does at 131,072.

### Failover

The client caches each table's whole range map, at 20 bytes per range plus its start key, and fetches nothing while requests succeed. When a request fails or is
400 ms late, it polls another server, and resends as soon as the map changes. If a reply to any write has named a newer map, it polls after 100 ms. An unanswered request is repeated after 3 s of silence. Clients never contact a coordinator,
and their clocks may be wrong.
