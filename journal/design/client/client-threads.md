# Client: threads, wake-ups and CPU per row

## Problem

At the fleet shape a request carries 1.3 rows, so the client's cost is per request: one send, and the thread wake-ups around
it. Callbacks must not run on the I/O thread, may block, and may call `flush` or `close`.

All figures are from a shared 32-core machine with a load average of 20 to 70. Only differences within one comparison mean much.

## Callbacks

| Option | Outcome |
|---|---|
| Complete on the I/O thread if the future has no dependent | Not built: a callback can be added between the check and the completion. |
| One serial executor | Not built: a callback that waits for another write deadlocks. |
| Add a worker whenever fewer than 16 callbacks finish in 10 ms | First version (commit 0b85ee0). To keep futures done in order, each worker waited for its predecessor. Without spare CPU that makes delivery slower, which adds more workers, up to 256. |
| One owner of the queue; a new worker replaces an owner that made no progress, and the old one retires | Chosen. A worker waits for its predecessor once, when it takes over. |

The third design came under suspicion when cold clients on 3 cores completed nothing for 15 s at a time. The flaw was found by
reading the code, and there is no clean comparison. After the change, 1,000 cold clients at 10,000 rows/s on one contended core
had no error, but still completed rows in bursts up to 3 s apart. In a cold run, 42% of CPU went to the JIT compiler. Ramp a cold process up.

A stalled process also fired request timeouts before it had read the waiting replies, and closed healthy connections. A timer
that is over 100 ms late now waits for another poll of the sockets.

## Errors that the application causes

When the application filled its heap, an `OutOfMemoryError` ended the I/O thread with all its timeouts. When a callback thread
failed to start, a flag stayed set and no other was started. In both cases futures stayed pending, and `close` hung.

| Option | Outcome |
|---|---|
| Log the error and continue | Wrong answers. A write that is lost between two range queues is overtaken, and its retry is reported as a saved duplicate. |
| Fail all writes and close the client | A step of the pipeline did this already. The application must then replace its client, and increments cannot be resolved. |
| Fail all writes and start a new session | Not built: an `UNKNOWN` write could take effect after a later one. |
| Keep a small core that allocates before it mutates, and rebuild the rest | Chosen. To a server it is a retry on a new connection. |

The core is the buffer, the ledger, the failure log, the admitted calls, the dispatcher and the clock. `SupervisedLoop` drops every
task, continuation and frame of the old objects. An error cannot always be attributed, so all clients of an I/O thread restart together.

- `ArrayDeque` stores an element and then grows. If that fails, it appears empty. The loop's task list and the unknown writes no longer use it.
- A reply lowered a write's count of unanswered attempts before its result was allocated, so a saved write could later fail as
  `NOT_APPLIED`. The result now comes first. Counting every attempt as unanswered at a restart was my first fix, but it would freeze deadlines that must still rise.
- `write` scheduled its step after it had buffered the row, so it could throw for a write that was then saved.
- Netty delivers a buffer again if the pipeline's exception handler throws, as it did in a full heap. Only the real runs showed this, as a double release.
- The rebuilt client knew only its bootstrap servers, and treated a timeout of its first map request as a dropped table. A dead bootstrap server
  then failed every write, and an outage made unknown writes unresolvable. It now keeps the map's addresses, and repeats that request.
- Two limits are the JDK's. A class whose initializer runs out of memory stays unusable; a restart therefore waits until 256 KiB can be
  allocated. A `CompletableFuture` stage that fails in a full heap may never complete; `flush`, `close` and the futures of writes
  avoid this, but an application's own stages and multi-step administrative calls do not.
- A heap that filled during the first connection failed the initializer of `Methods` in 3 of 12 runs, which disabled the client. About 280 initializers ran after `connect` had returned.
  `ClassInitializer` now runs the expensive ones in `connect`, and about 50 small ones remain. Of 30 runs that filled the heap within the first 150 writes, two still hit one of those, and `close` threw their failures.
  A list of all class names would depend on the JDK, the transport and TLS, and a warm-up exchange would need a listening socket. Neither was built.

Against three real servers, with a heap of 48 MiB and about 3,000 increments/s:

| Shortage | Commit 0793b80 | Now |
|---|---|---|
| No new thread for 2 s | None of 300 futures done; `close(1 s)` hung | All saved; `close` took 85 ms |
| Full heap for 8 s | Two of two runs hung in `close(1 s)`, one with 5,856 futures pending | Eight of eight runs (G1 and Serial, JDK 17 and 25) saved every accepted increment once and in order; `close` took 65 to 132 ms |

## CPU per row

1,000 clients, 6 servers, 10,000 rows/s, one I/O thread, 25 s of warm-up, alternating runs, load generator included:

| Version | µs per row |
|---|---|
| A timer at each row's exact linger end | 76.7, 81.7, 81.2 |
| Linger ends rounded down to 1% of the linger, and timeouts up to 25 ms | 77.6, 73.4, 77.8 |
| The same, with `-XX:+UseParallelGC` | 71.3, 67.7, 60.9 |

Rounding gains about 5%, less than I expected and near the noise. Before it, the profile showed the send at 18%, the generator's thread at 17%, G1's card
refinement at 10%, `epoll_wait` at 6%, the callback thread at 5% and the JIT at 5%. Much of the rest is spread over first touches of one
client's state among a thousand. Refinement is high because long-lived queues point at short-lived rows.

A `write` does not wake the loop while a linger timer is pending, since that timer drains the buffer in time. This was in the
first version and has no separate measurement.

In bulk, a 1 KB row costs 4.7 µs with the generator, at 316,000 rows/s. One thread increments one counter 412,000 to 580,000
times a second at 1.8 to 4.8 µs each, with about 90,000 increments in a request.

### A second profile

4,000 clients in one process, four servers, 26,667 rows/s and two I/O threads took 71 µs per row:

| Part | µs per row |
|---|---|
| I/O threads, in Java: first touches of one client's state, with no method above 4% | 26 |
| I/O threads, in the kernel. On loopback, `send` includes the server's receive processing. | 16 |
| G1's card refinement | 17 |
| The generator's thread | 7 |
| Callbacks | 3 |

A row stores a reference into about ten long-lived objects of its client. With one client in a process those cards stay dirty
and cached, so most of the first and third rows probably comes from putting 4,000 clients in one heap.

| Change | µs per row | Runs |
|---|---|---|
| Frames go straight to an idle socket, long timers share slots, and a write does not wake a loop whose timer is due | 73.9, 76.6, 78.1 → 67.8, 70.6, 73.2 | Alternating, on a quiet machine. These three and the weak mutation below were not measured apart. |
| `-XX:+UseParallelGC -XX:+UseTransparentHugePages` for the generator | 71 → 44 | One each. The comparison with HBase now gives both generators these options. |
| Poll at an interval while only lingered replies are due | | Not built: under 2 µs by calculation, and gets would wait. |

In bulk, garbage collection and heap growth took most of a profile, because every buffered row survives a young collection. A
row was also held twice: as its encoding, and as the user's mutation, which a failure must return. The mutation is now a weak
reference. If nothing else refers to it, a failure decodes an equivalent one. One client, two threads, 2 s runs, alternating:

| Client µs per row | 20-byte rows | 1 KB rows |
|---|---|---|
| Before | 3.2, 3.4, 3.1 | 3.6, 4.8, 4.9 |
| Completions published once for each loop iteration | 2.5, 2.6, 4.1 | 4.2, 4.9, 6.6 |
| The same, and a weak mutation | 2.8, 2.1, 3.0 | 4.4, 4.4, 4.4 |

The weak reference gains no measurable CPU. It stays because `bufferBytes` now describes the memory that the client retains.

Of the 2.8 KB allocated for a 1 KB row, the generator takes 1.1 KB and the encoding about as much. Only pooled encodings would
reach a third of HBase's allocation, and they were not built. A shared slab would let one slow server's rows pin whole slabs,
and a pooled buffer for each row takes a lock on the writer's thread and again on the loop.

### Many threads

One client on four cores wrote 20-byte values to three servers on three cores, for 3 s at each thread count, three times.

| Threads | Rows/s | Client µs per row | Time blocked by backpressure |
|---|---|---|---|
| 1 | 683,000 to 818,000 | 1.6 to 2.6 | 72 to 84% |
| 8 | 568,000 to 922,000 | 1.9 to 2.6 | 62 to 74% |
| 32 | 695,000 to 720,000 | 2.5 to 2.7 | 62 to 78% |

The servers were the limit at every count. Waiting for the buffer's lock took 5% of the client's CPU, so it stays one lock. The loop
and the callback thread also contended for the completion queue on every row, for about 10%. The loop now takes that lock
once for each iteration; the previous table has the gain.

## Scans

Pages of one range cannot be requested in parallel, because each names the next one's start. One range of 400,000 rows of 1 KB
in 4 columns, three alternating processes with three warm scans each:

| Decoding | MB/s, median (range) |
|---|---|
| On the I/O thread, before the next request | 300 (230 to 443) |
| On the reader's thread, during the next request | 323 (244 to 441) |

The gain is within the noise. The second stays because it moves each row's allocation off a shared I/O thread. At a higher machine load,
the first design scanned another table at 149 to 208 MB/s.
