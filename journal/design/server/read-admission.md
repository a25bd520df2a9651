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

One run each, on a shared machine. The second also has the barrier change of [cold-reads.md](../storage/cold-reads.md).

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

## More reads completed fewer

About one simulation seed in 5,000 had a burst of wide-row reads that never met its timeout (2004600 at `b047e66d`, 3003724 at `b406cd47`).
A read held its input buffers for one round trip per page, and they could be 100 times its page, so the server moved one small page per round trip.
A later page also queued in the client behind new reads, which were waiting on the server for that read's memory.

| Option | Result |
|---|---|
| Count a large cell once in the reservation | Another seed failed in the same way. |
| Smaller fetches under contention | Not built. The failing rows were partly small versions and memtable copies, which have no fetch to shrink. |
| Wait on the server until the deadline, in order | Not built. Memory would go to the reads with the least time left, and waiting reads hold snapshots. |
| Always size pages by the reservation | Not built. It doubles every reservation, and the simulation would hardly page. |
| Under contention, grow later pages to half of the input buffers, up to 8 MiB | Chosen. It at most doubles a reservation, also one that runs alone because it exceeds the capacity. |
| Later pages skip the client's queue | Chosen. |

Gets completed in 4 s of `WideRowOverloadScenarioTest`, over three seeds:

| Outstanding gets | 1 | 8 | 2,000 | 500, from 50 clients |
|---|---|---|---|---|
| Only skipping the queue | 26 | 27 | 20 | Not run |
| Only larger pages | 26 | 997-1,024 | 4-5 | Not run |
| Both | 26 | 997-1,024 | 962-970 | 1,004-1,035 |

The test's pages have 64 bytes. With the default of 2 MiB, growth saves at most three round trips in four.

Any change of metered code gives a seed another history; a debug statement made both seeds pass. They were therefore replayed with page growth behind an
unmetered switch, which was turned on after 60 s of failing bursts. In both, the next burst succeeded.

## Reads of a range that is not open

After a restart, one server received 600 to 2,900 read requests a second instead of 100, because a refused read was retried after 10 to 50 ms.

- **The server holds the read**, in at most half of the request pool, for 7/8 of its remaining time, so that a timeout can still name the range's state.
  An open, an assignment or a map change wakes it. Refusing it and polling once per range would cost two more round trips, because a client usually has one read per range.
- **An absent range is awaited too**, because a client can see an assignment first. `WRONG_OWNER` then proves that the route is obsolete, and the client needs no timer for it.
- **The ranges of a server share the client's window.** With one queue, 64 held reads blocked every other range.
- **A read that lost its connection stays counted as work.** Otherwise the health monitor forgot the server, and every retry went to its closed port.

Requests in `WaitingReadScenarioTest`, over three seeds:

| Case | Before | After |
|---|---|---|
| 40 reads through a restart of the cluster, with a replay of 10 s | 1,053-1,075 | At most 120 |
| 40 reads with an obsolete route, and no map for 1 s | 147-1,706 | 40 |
| One read that times out after 3 s of a replay | 70-86 | At most 4 |
