# Which flush reports a failure

## Problem

A failure was thrown once, to the first `flush` of any thread. Another thread's `flush`, or an interrupted one, could take it, and the
writer then committed its input offset past a lost row.

## Options

| Option | Outcome |
|---|---|
| A `ThreadLocal` list for each writer | Not built. It costs a lookup per write, and its value reaches the client and so its own key, which leaks in a pooled thread. |
| Every flush copies the failures to all writers | Not built. A flush would visit every thread. |
| A weak map from thread to failures, brought up to date by a report counter | Chosen first, and replaced by the design below. |

A blocking `flush` takes its report on the calling thread after the wait, so an interrupt takes nothing.

Dispatch order is not enough for the listener, because a new worker overtakes a blocked one after 10 ms. A flush therefore determines its report, and then waits
until the listener has returned for all failures so far.

## One owner for each failure

### Problem

The thread was the wrong owner, and whether the application had seen a failure was a guess. About 20 bugs followed. Three were open: a nested pool task
[took the failure](../../bugs/client/nested-flush-takes-failure.md), `applyToEither` [hid one from `close`](../../bugs/client/either-stage-hides-flush-failures.md), and a `FlushException` listed only 1,000 failures,
so repeating its list and flushing succeeded without the rest.

### Options

| Option | Outcome |
|---|---|
| Record a retrieval only when the exception reaches a handler | Prototyped. It keeps all 22 overrides of `FlushStage`, and `allOf` stays invisible. |
| Remove `client.write` and `client.flush` | Not built. It breaks every program. |
| Every flush reports all failures that are not dismissed | Not built. A loop that catches, repeats and flushes again would never end. |
| A plain future for `flushAsync` | Not built. A program that calls `flushAsync().get(timeout)` again after a timeout, as the manual allowed, would see success for a lost batch. |
| `RowWriter`, and an explicit acknowledgement: a blocking throw or `dismissFailures` | Chosen. |

### Design

A `FailureStore` holds groups of failures, each from one batch of one owner. `FailureGroup.isReportedBy` is the whole rule for which flush reports which. A writer has its own store, and the threads of
`client.write` share one. The client references a writer's store only while it is not empty, so a dropped writer without failures costs nothing.

- `FlushFuture` observes only that a wait has ended early, which can cause a second report and never suppresses one. It overrides seven methods.
- A blocking flush also throws its owner's undismissed failures of earlier `flushAsync` calls. Otherwise an ignored `flushAsync`, called only to end the linger, would make the next `flush` succeed.
- An owner's reports are determined in call order, so a later flush cannot take the failures of a pipelined earlier one.
- The client's `close` reports a writer's failures as another owner. If it took them, a worker's `flush` could succeed after a shutdown hook had failed its writes.
- A flush records how many `ForkJoinTask.doExec` frames are on its stack, and reports again what deeper flushes of its thread have reported. Recording the depth at the write would cost a stack walk per row.
  A writer uses the listener's depth in the same way, so a listener that flushes the application's writer takes nothing from it.
- A writer's flush waits only for its own writes, which `WriterQueue` links on the loop. Waiting for the whole client would let one writer's stalled range delay all others for 30 s.

### Bounds

A store lists 64 MiB for first reports, and 64 MiB for second ones. With a single bound, threads that write but never flush would fill it for good. Beyond it, failures are only counted, and groups without a list are merged.
A failure is charged 448 bytes beyond its data, an estimate of its objects. Without a listener, a report with a short list stays in every flush until it is dismissed.

A bound per store did not bound the client. It references every store with a failure, so 300,000 writers that each lost a row of 1 KB and were never flushed or closed retained 609 MiB.
`StoreRegistry` now finds the writers that the garbage collector has cleared, keeps the lists of their oldest 64 MiB, and reduces the rest to one count for `close`. One bound for all writers was rejected,
because a writer that ignores its failures would shorten the lists of the others. Moving every cleared writer's failures at once was rejected too, because `client.dismissFailures` can still arrive for them.

The costs: a program that only reads futures retains up to 64 MiB instead of 1,000 failures, and a flush scans its store's retained groups. The code is not smaller: the writer's API, its own wait and the bounds
outweigh the deleted guesses.

### Cost of a write

One thread wrote a million small puts to three local servers and flushed after every 20,000. The three variants ran alternately, three times each, on a busy machine. The figures are CPU nanoseconds per write.

| | Calling thread | I/O thread |
|---|---|---|
| 1a56ca9f, `client.write` | 195, 207, 215 | 714, 738, 739 |
| `client.write` | 580, 169, 202 | 739, 577, 661 |
| `writer.write` | 170, 148, 171 | 648, 670, 641 |

The run with 580 ns also allocated 48 bytes more per write, which suggests a different JIT compilation. It was not investigated.

## A flush that never returns

3,000 clients in one process once called `flush` together, and 2,492 calls had not returned after 31 s. That generator was not available, so
the cause is not proven. Reading the code found one way: callbacks that flush can block all 256 callback threads, and none is left to
complete the flushes. The last thread now throws instead of waiting. More threads would only move the limit, and running the queue
inside the wait would overflow the stack.

A later attempt did not reproduce the hang. Against a real cluster, 3,000 clients on two I/O threads flushed together 12 times, six of them with `flushAsync`. Each round ended within 2.5 s.

## Rules and figures of release 0.3.0

Beside that list, a writer keeps the latest 64 MiB of the failures that it has reported but still retains.
Writers that your program no longer references share one list of about 64 MiB for the client's `close`, which only counts their further failures.
