# One admission component for the server

## Problem

- A write request ran to its end on the event loop. With 65,536 increments of a wide row, heartbeats stopped, the server was evicted, and the client
  took the same request to the next owner.
- Limits were totals without an owner. 300 clients that did not read their 1 MiB responses filled them, and another client's small get took 6 to 10 s.
- A failed recovery released its reservation but kept its records, and thousands of recoveries could flush at once.

The design is in [docs/internals/admission.md](../../../docs/internals/admission.md). It replaces the server's half of [read-admission.md](read-admission.md).

## Options

Only the chosen ones were built. The others were rejected by argument.

| Question | Chosen | Rejected |
|---|---|---|
| Unit of cost | Elapsed time | Bytes or mutations. The wide row was expensive in a way that no such count showed. |
| Unit of fairness | Client and range: a task runs in the turn of either | Clients alone let many clients of one range crowd out another range. Ranges alone do not help a small get beside a large row. |
| Order | Two round-robin queues, as in FQ-CoDel | Virtual time. A garbage collection would be charged to an arbitrary flow, which then waits for that time multiplied by the number of flows. |
| Share of a pool | Leave as much free as you hold | A fixed quota per client. It wastes memory with 8 clients, and bounds nothing with 4,000. |
| A backlog of the server | Wait until the timeout, then refuse | Refuse at once. Each refusal of a large batch costs its transfer again. |

## What failed

- **Sparse priority alone did not protect the small get.** Large rows are merged on background threads, so their steps on the loop looked cheap, and they
  took every read slot. A large or failed response now marks its flows as expensive, a new flow starts as expensive, and such flows get half the slots.
- **Refusing a read for lack of memory** let a server with little memory admit only a few reads per retry hint, although each took 1 ms. The random
  simulation had shown this for the old limiter. A read now waits.
- **Evaluating a large row and dropping it** for lack of memory repeated the whole cost for every request. The server now remembers the sizes of 256 large
  responses, and reserves that much first.

`bin/rowshard-check stress UNREAD_RESPONSES`, one run each, on a shared machine of 32 cores with a load average of 75 to 110:

| Version | Small get, p99 | Maximum |
|---|---|---|
| Fair scheduler and pools | 83 ms | 468 ms |
| With the first two corrections | 20 ms, and 24 ms in a repeat | 675 ms, and 265 ms |
| With remembered sizes | 27 ms | 98 ms |

## Stalls behind large responses

On a quiet machine, the small get of `UNREAD_RESPONSES` had a p99 of 8.5 ms and a maximum of 537 ms. Garbage collection was a wrong guess: the
longest safepoint took 29 ms in a run whose maximum was 384 ms. `perf` with timestamps showed the first two causes, and the third was found by reading.

- A relay thread was saturated for 230 ms, while the kernel allocated new pages for socket buffers. It sent in FIFO order, so a small response waited
  behind up to half of the response pool. The probe's maximum in that run was 236 ms. Large frames now go through a `SlicedExecutor`.
- The event loop was up to 80% busy during the first bursts. It copies each finished page into its response outside the scheduler, so that is sliced too.
- One step above a quantum, as after a preemption, queued the small client behind 300 bulk flows. That now takes two consecutive steps.

With `--servers 3`, on a shared machine. The first two rows alternated, at a load average of 60 to 95. The last ran afterwards, at 30 to 65, which favors it.
The two uses of slices were not measured separately.

| Version | Small get, maximum in ms | Probe write, maximum in ms |
|---|---|---|
| Before | 344, 123, 238 | 575, 58, 69 |
| Sliced sends and pages | 183, 187, 125 | 106, 81, 40 |
| Also two slow steps | 56, 113, 31 | 55, 117, 37 |

## Cost

Rows per server CPU second of `bin/rowshard bench` on three servers, against the parent commit. Each pair ran at the same time on that shared machine.

| Shape | Before | After |
|---|---|---|
| Fleet, 3,000 clients, 15,000 rows/s | 10,935 and 9,718 | 11,023 and 9,811 |
| Bulk, with waiting batches copied to the heap | 49,653 and 45,823 | 40,361 and 39,758 |
| Bulk, with waiting batches in pooled direct buffers | 40,687 | 40,132 |

The heap copy was expected to cost 2%, and cost 13 to 19%. Only a batch that needs a load is now copied to the heap.

The design was meant to be smaller than the limiters that it replaces, and is not. Without comments, admission and the two processors grew from about
680 to 1,020 lines, because the old code had no scheduling of writes and no accounting by client.

## Sustained overload

`bin/rowshard-check stress SUSTAINED_OVERLOAD --servers 3`. Other processes shared the servers' cores, at a load average of 50 to 160, so the latencies
say little, and the recovery within 10 s is not established.

| Overload | Peak, rows/s | Saved, against the peak | p99 before | p99 from 10 to 20 s after |
|---|---|---|---|---|
| 60 s | 347,594 | 95% | 158 ms | 2,450 ms |
| 300 s | 256,779 | 106% | 484 ms | 228 ms |

## The resulting parameters

| Rule | Value |
|---|---|
| A step ends after its current mutation once it has run for a quantum. | 250 µs |
| Writes, and reads, each run for a time slice. Heartbeats, log replication and sockets run between slices. | 4 ms |
| Clients and ranges take turns. Those that were idle and whose recent steps were cheap go first, for up to half of the time. | |
| A range whose last two steps each exceeded a slice waits, after every such step of any range, for as long as that step took. | At most half of the timeout |
| Log records above 1 MiB share a window. Each occupies it until its commit, and for as long again. | 4 MiB, plus one record |
| Reads that wait for a disk or a background thread hold a slot. Expensive clients and ranges get half of the slots. | 32 slots, for at most 50 ms each |
| Large responses are copied and sent for a time slice. Other clients' small responses go between slices. | 1 ms |
| A task that has not finished by its timeout is refused. The mutations that it has applied keep their outcomes. | 500 ms for writes, 250 ms for reads |

The log commits in order, so its queue is also bounded by delay: a client with over 32 KiB of waiting writes waits while the uncommitted records of
such clients exceed 512 KiB plus what the log commits in 40 ms. All clients wait at eight times as much.
A refused batch's load of cold cells stays open for 2 s, and its retry continues it.

## Rules and figures of release 0.3.0

A server handles all requests on one event loop. Clients and ranges take turns on it in steps of 250 µs, and those that were idle and whose steps were cheap go first.
A single small put therefore does not wait behind another client's bulk load. A mutation is never divided, however, so all requests wait for one of 16 MiB.

A server that is behind queues write requests of up to 32 KiB whole, and gives each table an equal share of their bytes. Clients meanwhile send fewer and larger requests, and log groups grow, so a row costs less.

If a write batch is not finished 500 ms after it has started, its remaining rows are refused. One slow range can thus delay the same client's other rows for that long.
Reads instead queue until their deadline, and are refused only when the memory for requests is exhausted.
