# The gRPC gateway

## Problem

Outside Java, the only route was HBase's Thrift server, which has no idempotency key. With every 20th reply dropped, 1,000 retried increments counted 1,052.
Google's Bigtable clients send no token with an increment either, so a compatible gateway would have had the same defect. The gateway therefore has its own small API.

## Order across a reconnect

A Java client's session orders its writes on the servers. Two gateways have two sessions, and a request can wait in a socket or in a paused gateway for any time.
So a caller that resends a put elsewhere and then writes the row again can lose the second write to the first attempt. `test_delayed_put_overwrites_a_later_one_only_without_a_key` produces that with a proxy.

| Option | Built | Result |
|---|---|---|
| Keys only on increments, appends and conditions | The API's minimum in 0.3.0, and now only on request | Counters are exact, but a delayed put overwrites a later write. |
| Deadlines on the gateway's clock, and a wait before a row's next write | No | Every gateway failure would stall the busy rows for the delivery timeout, 30 s. |
| The caller's session as the servers' nonce | No | It costs the servers nothing, and pipelines a row. But a range's mark needs each request to hold a prefix of the session's unresolved mutations (I6), which a stateless gateway cannot know. |
| A key on every mutation, with a row's writes pipelined | No | The old gateway can fail the first write (`BUFFER_FULL`), save the second, and report neither. The resend then applies the first one last. |
| A key on every mutation, and one unfinished write for each row | **Chosen for Python** | No fault reorders saved writes. Increments commute, so they stay pipelined. |

The choice has two costs. A put with a key took the servers 27 to 38 µs of CPU, against 17 to 22 µs without; `deduplicate_puts=False` avoids that for rows that are written once.
And one row takes 190 to 390 puts a second from one writer. The writer sets `flush` for such rows, so that they skip the gateway's linger.

A condition needs a key because its retry would see its own effect: `ABSENT` would report failure to the caller that has won. The stored key repeats the first answer.

## Unknown writes

A write that has timed out in Python can still wait in a gateway. Its key must be stored before the row's next write is sent, unless both are increments.

| Option | Result |
|---|---|
| The write's timeout as a deadline on the servers | Every write would need a guard, and the row would have to wait out the servers' clock differences. |
| Always store the key with a mutation that has no effect | A replay of the input from a checkpoint then gets `KEY_CONFLICT` for an event that was never counted. |
| Repeat the write in the background until it is decided | After a long outage, that can outlast the key's retention and count twice. It also fills the buffer. |
| Repeat it only before a conflicting write | **Chosen.** The application's own repetition stays valid, and an idle row costs no request. |

The mutation without an effect remains for two cases: a write of over 500 bytes beyond the memory for such writes, and one whose repetition is
rejected, since a rejection stores no key and the next write can remove its cause. It deletes an absent column, because a false condition would need more than the grant `write`.

A gateway of 0.3.0 cannot refuse a repetition that has outlived its key, so the writer sends it none, and the row's order is then that of 0.3.0. The mutation without an effect would keep the order, but break replays after any outage.

## The key's retention

A key deduplicates only within its table's retention, which can be shorter than the writer's timeout. The first version of the repetition assumed 10 minutes; a test with a retention of 30 s then showed that even ordinary retries counted twice.
An event time on each generated key would let the servers decide, but it needs a wall clock, changes the key's fingerprint for the application's own repetition, and does not cover the application's keys.
So a request states when it was sent, counted from the stream's headers, and a retry states its age. The gateway relates both to its monotonic clock, and gives the write a deadline at 3/4 of the retention.

## Cancellation

gRPC runs a call's callbacks one at a time, so a blocked one delays `onCancel`. The gateway therefore interrupts the thread from the call's `Context`. That alone would only move the backlog into the Java client,
so an interrupted blocking read cancels its operation there. The futures that applications hold still cancel nothing.

## Grants

Checking grants in the gateway would duplicate the servers' rules, and a cached table would outlive `table revoke`, against I14. Instead, the handshake of an admin or node can name a client, and the server then
treats the connection as that client's. A server of 0.2.0 would ignore the field and grant a node's rights. Requests do not wait for the peer's handshake, so the caller cannot check first;
it raises its minimum protocol version to 6, and an old server refuses it. The price is one Java client, with its connections and range maps, for each active name.

## Memory

- Two bytes of protobuf can become an object, so a request's fields are counted in direct memory. It is parsed only when a third of the heap has room for it.
- At first each pending row kept its share of that estimate, about five times its size. It now keeps its own size, so stalled rows leave more room for the others.
- A `RowWriter` retains failures until they are dismissed. With that call removed, the test with twelve failing streams ended a gateway of 256 MiB with an `OutOfMemoryError`.
- The gRPC jars (16 MB) are in their own directory, which only this command has on its class path.

## Wrong guesses

- **The limit on streams for each connection equalled `--max-calls`.** A caller at the limit then queued silently, instead of getting the refusal.
- **gRPC's size limit would name itself.** On a stream whose headers are sent, the caller only sees `CANCELLED`. The gateway now has its own lower limit, with a message.
- **`REFUSED` is temporary.** It also means a missing grant, which Python then retried for 90 s. It is now retryable only if the outcome is unknown.

## Speed

`python/benchmark.py --rows 200000`: rows of four 250-byte cells with random keys, one stream, three servers and no TLS, on a shared machine of 32 cores with a load average of 35 to 45. Every row is read back.
The table has the two rounds after the warm-up, in which the raw runs reached 67,000 and 81,000 rows/s.

| Run | Rows/s | Python, µs/row | Gateway, µs/row | Servers, µs/row |
|---|---|---|---|---|
| Pre-encoded puts | 98,000 to 140,000 | 2.4 | 10 to 11 | 17 |
| Pre-encoded puts with keys | 74,000 to 76,000 | 2.1 | 17 to 18 | 27 to 37 |
| Python writer, no keys | 36,000 to 40,000 | 21 to 23 | 10 to 11 | 20 to 22 |
| Python writer | 33,000 to 36,000 | 24 to 25 | 12 to 23 | 32 to 38 |
| Python scan | 87,000 to 90,000 | 9 to 10 | 5 | 8 |

The gateway exceeds its target of 50,000. The worst gap is the Python writer, which is bound by the interpreter: 13 µs for the call, 3.5 µs for the outcome, 1 µs for the request and about 4 µs in gRPC.
The changes below were measured after the table.

| Change, by itself | Gain |
|---|---|
| A linger of 5 ms in the writer | 15% in alternating runs, but none in two simultaneous pairs, where the interpreter's switch interval already batches hundreds of rows. Not kept. |
| No state object for a row's only write, and no call to encode a cell that is `bytes` | From 21.1 to 19.2 µs a row in a simultaneous pair, and from 16.9 to 14.9 µs without I/O. Kept. |
| Python's cycle collector off | 1.2 to 4.8 µs. A library may not do that. |

What stands in the way: building the protobuf message alone takes 40% of the writer's time without I/O, and the rest is bookkeeping in the interpreter. Going further needs a native extension, or more processes.
