# Which flush reports a failure

## Problem

A failure was thrown once, to the first `flush` of any thread. Another thread's `flush`, or an interrupted one, could take it, and the
writer then committed its input offset past a lost row.

## Options

| Option | Outcome |
|---|---|
| A `ThreadLocal` list for each writer | Not built. It costs a lookup per write, and its value reaches the client and so its own key, which leaks in a pooled thread. |
| Every flush copies the failures to all writers | Not built. A flush would visit every thread. |
| A weak map from thread to failures, brought up to date by a report counter | Chosen. A write stores one reference, and only failures touch the map. |

A blocking `flush` takes its report on the calling thread after the wait, so an interrupt takes nothing.

Dispatch order is not enough for the listener, because a new worker overtakes a blocked one after 10 ms. A failure is therefore recorded only
after its listener has returned, and a flush waits for that.

## A flush that never returns

3,000 clients in one process once called `flush` together, and 2,492 calls had not returned after 31 s. That generator was not available, so
the cause is not proven. Reading the code found one way: callbacks that flush can block all 256 callback threads, and none is left to
complete the flushes. The last thread now throws instead of waiting. More threads would only move the limit, and running the queue
inside the wait would overflow the stack.

A later attempt did not reproduce the hang. Against a real cluster, 3,000 clients on two I/O threads flushed together 12 times, six of them with `flushAsync`. Each round ended within 2.5 s.
