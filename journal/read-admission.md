# Admission of reads

## Problem

Reads were admitted by memory alone, which allowed about 3,000 gets in progress. In the run on 300 servers, 6,700 uncached gets a second made a
two-core server so slow that it shed all its ranges, and the gets timed out.

`benchmark/probes/run overload` reproduces the collapse: three servers, 7,500 rows/s from 1,000 clients, and 10,000 uncached gets a second for
20 s from one more client, all to a server on one core. That server was marked slow, and the client sent 3.7 requests for each get.

## Design

- **The server** evaluates 16 slots of reads at once; a get takes one, and a 4 MiB page five. A read keeps its slots until the loop's next
  iteration even if it was cached, so ready writes run between any two batches of reads. Other reads queue. New ones are refused while the
  oldest has waited 50 ms, and any is refused after 250 ms.
- **A slot times out** after 50 ms. Otherwise reads of one unreachable run would block the reads of every range.
- **A refusal names a time to retry.** Successive ones are 250 µs apart, up to 2 s, because a refusal also costs a receive and a send.
- **The client** has at most 64 reads in flight to a server, and sends it none until that time. A queued read runs no lateness timer.

A rate that follows the loop's lag was considered and not built: a garbage collection or a noisy host would refuse reads on an idle server.

## Result

One run each, on a shared machine. The second also has the barrier change of [cold-reads.md](cold-reads.md).

| | Before | After |
|---|---|---|
| Write p99 beyond the linger, all ranges | 2,556 ms | 97 ms |
| Longest write stall | 2,709 ms | 318 ms |
| The server's state | Slow | Active |
| Gets served, of 200,000 | 91,525 | 125,355 |
| Read requests sent | 746,574 | 125,932 |
| Location requests for each writer | 32.8 | 0 |

The offered rate exceeds the core, so gets still fail: the client refuses more than 65,536 outstanding calls, and the served ones waited 13 s
at the median. The probe does not count failures by cause.

With one client, its window does most of this work. The server's share of the gain was not measured by itself. `CLIENT_COUNT=200` is the run for
it; `ReadSchedulerTest` and `ReadOverloadScenarioTest` cover the behavior.

## What failed

The first client never watched the map after a refusal for overload. A simulated evicted server, which could confirm no barrier, refused
forever, and its reader never left it (seed 521). The client now watches the map once refusals have lasted 2 s.

## Paged reads

The simulation had been relaxed to pages from 256 bytes and 64 MiB for paged reads. With its original settings (pages from 8 bytes, and half
of a cache of 1 KiB to 1 MiB), seed 240 of 1-300 lost liveness: a read that its client had abandoned kept its memory for 2 s.

| Option | Result |
|---|---|
| The client cancels by read ID | Not built. It never learns the ID if the first response is late, lost or refused. |
| The client chooses the read ID | Not built. A late duplicate of a first request could open another snapshot under the same ID, and a prefetch has no request. |
| A closed connection ends its reads | Not built. A request timeout closes the connection too, so a long read would start again after each one. |
| Requests carry their deadline | Not built. It covers neither a lost first page nor a client that fails the read itself. |
| Each request names its operation | Chosen. A request ends any read of its operation that it does not continue, and a failed operation sends `CancelRead`. |

A crashed or paused client still holds its read for 2 s, and an unused prefetch for 1 s.

We expected cancellation to be enough. Seed 254 of 1-600 still failed, from a priority inversion: reads that wait for paged memory hold
response memory, so the holder's next page waited 200 ms for each of them, and was often refused. A page that continues an open read now skips
the scheduler and the response pool. This is bounded, because the read has reserved memory for its page, and the exemption applies only on
the same connection, after the previous response has left the process.
