# The production runtime: sockets, tasks and pools

## Problem

A server has 4,000 mostly idle connections and 5,000 requests/s of 1.4 KB. At 1.33 rows per request, a system call or a
wake-up per request costs more than storing the rows. Memory must not grow with the number of connections.

## Decisions

| Question | Chosen | Rejected, and why |
|---|---|---|
| Receive buffer | A pooled buffer of at least 16 KiB, released when its frames are delivered. A read that does not fill it ends the read loop. | Netty's default starts at 2 KiB, so a two-row request takes two reads. One shared buffer per loop cannot be used under the TLS handler, which keeps its input. |
| Framing | A frame that arrives whole is a slice of the receive buffer. Only split frames are copied. | Netty's length decoder has no bound across connections: 4,000 peers could each hold an incomplete 32 MiB frame. |
| Incomplete frames | A large frame [waits for memory](../../bugs/memory/concurrent-large-puts-reset-connections.md) while its connection is paused, and idle senders are then closed. | Closing the connection that asks for memory lets four paused clients block every large request. |
| Task queue | Tasks run in generations, with a poll of the sockets between them. | Netty's queue also runs tasks added meanwhile, so work that resubmits itself in slices would not yield to I/O. |
| Pools | A task goes to the most recently idle thread, which counts as idle before it announces its result. | `ThreadPoolExecutor` starts all its core threads and rotates through them. In the test, 1,000 dependent tasks now use one thread. |
| Refused connections | `ConnectException` only for ECONNREFUSED. | Netty uses the same type for timeouts and local errors, and failure detection treats a refusal as proof of death. |

These were decided by reading Netty's code, not by building both sides.

## Measurements

Three servers, 4,000 clients, 20,000 rows/s, on a 32-core guest that was shared with heavy unrelated load. This is the first
version, with all sockets on the server's loop; client sockets later moved to relay threads.

`perf stat` on one server's loop thread for 5 s, during about 25,000 client requests plus its log traffic:

| System call | Count |
|---|---|
| `recvfrom` | 28,193 |
| `sendto` | 28,306 |
| `epoll_pwait2`, `epoll_wait` | 8,632 |
| `futex` (hand-offs to pools) | 2,000 |

So a request takes one read and one write. In a profile of that thread, the kernel had 48%, Netty's channel code 6.5%, its
buffers 3.2%, and this module 0.6%. Replacing Netty's pipeline could therefore gain about a tenth at most; fewer wake-ups
and fewer log groups were the larger levers.

## What went wrong

With a limit of 400 descriptors, 500 idle connections took all of them. The idle server survived, but it could not have
opened a file. A listener now stops accepting at three quarters of the limit. Excess connections wait in the kernel's
backlog and are not refused, because a refusal would look like a dead server.
