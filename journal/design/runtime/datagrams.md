# Lingered writes as datagrams

## Problem

The relay took a quarter of a server at the fleet shape, nearly all of it in the kernel, and TLS added 19 to 23% ([profile](foreground-cpu.md)).
A client's next request is 0.8 s away, so TCP shares nothing between requests: each finds a cold socket, and costs two system calls and its own acknowledgements.
Datagrams had been deferred twice, because they seemed to need their own key exchange, retransmission and congestion control.

## Decision

The TCP connection stays and supplies all three. [The format](../../../docs/internals/formats/protocol.md#datagrams) has the details.

| Need | How it is met | Rejected, and why |
|---|---|---|
| Order and exactly-once delivery | Both ends count frames, and a datagram is delivered only if it is the next one. An unacknowledged one is repeated on TCP before any later frame. Nothing above the transport changed. | Relying on the sessions' duplicate detection: every RPC would have to tolerate late copies. A reorder buffer or replay window: the counter is a window of one. |
| Retransmission | After 150 ms the client repeats its request on TCP, and the server then repeats its reply. The server has no timer. | Retransmitting datagrams, which would need congestion control. |
| Congestion control | One request in flight for each connection, of at most ten datagrams, which is TCP's initial window. | |
| Keys | TLS delivers a random key for each connection. The direction is part of the nonce. | A key for each direction would double the cold state. |
| Firewalls, MTU, old peers | A probe of full size travels beside a TCP request, so a blocked path delays nothing. | Trying a real request first, which costs every such client a timeout. |
| Amplification | A reply is at most as large as its request. | Comparing source addresses, which fails behind some NATs. |
| Size | Own fragments of 1,400 bytes; a request has 1.66 on average. | IP fragments: many networks drop them, and loopback would hide their cost. |

A client has one UDP socket. One for each I/O thread would batch better in the benchmark, whose 4,000 clients share four threads, but a real worker has a single client.

Writes now wait in their own socket, which is read once for each group. The TCP relay sees little but reads, and so no longer holds those for up to 6 ms.
That is the second connection that "polling once" needed.

## Measurements

`116c4c6c` and `1a56ca9f` ran alternately on a dedicated EPYC guest. Each run had three clusters at once, each of three servers on 5 cores, with 4,000 clients at 20,000 rows/s.
In one, another process held the UDP ports, so that pair isolates the datagrams. Cells are the three runs in order.

| Figure | `116c4c6c` | The same on TCP | `1a56ca9f` |
|---|---|---|---|
| Rows per server CPU second | 19,306; 18,489; 18,448 | 17,703; 17,041; 16,979 | 15,607; 17,494; 15,946 |
| The same with TLS | 16,247; 16,317; 17,778 | | 13,135; 15,684; 13,468 |
| Client CPU per row, µs | 40.4; 41.0; 40.9 | 41.9; 42.5; 41.3 | 53.5; 48.6; 52.3 |
| The same with TLS | 43.3; 43.1; 40.6 | | 59.4; 52.6; 57.7 |
| Get p50, ms | 1.4; 1.4; 1.3 | 4.8; 5.0; 5.0 | 5.3; 4.8; 5.1 |
| Get p99, ms | 8.2; 9.2; 7.6 | 10.8; 12.2; 11.9 | 14.3; 12.1; 13.3 |
| Seconds that the guest waited for its host | 13; 26; 17 | | 274; 7; 69 |

**Datagrams gain 8.5 to 9.1% by themselves**, and save a client 1 to 4%. The ratio of the medians to `1a56ca9f` is 1.16, but 1.06 against its only undisturbed run.
TLS costs 16, 12 and 4%, and cost `1a56ca9f` 16, 10 and 16%, so a lower share is not established.

The other figures are from a shared machine at a load average of 20 to 100, with three servers and 4,000 clients at 20,000 rows/s.

| Change | Gain by itself |
|---|---|
| Datagrams (`9fbf8763`) | One simultaneous pair: the relays fell from 312 to 190 ms/s and the servers from 1,191 to 1,060. The client did not change. |
| Fragments cross the kernel as one packet, with `UDP_SEGMENT` and `UDP_GRO` (`dea16c87`) | In one profile each, `recvmmsg` fell from 3.4 to 2.4% of a server, and the client's send from 14.6 to about 13%. |
| `sendmmsg` for replies | Not built. A send's 4 µs are the packet's path, and the channel would add a queue entry for each. |

AES-GCM takes 3.7 µs for a request and its reply, or twice the microbenchmark's figure, because each connection's cipher is cold.

With 2% of the packets dropped each way, an MTU of 1,500, TLS and 300 clients, the write p99 was 152 ms against 200 on TCP, and the slowest write took 1,491 ms against 655. That is one simultaneous pair.
Clients and servers of 0.2.0 each ran against this release, on TCP.

## Thirty servers: the relays gained nothing

A run of `99a808f5` on 30 VMs passed datagrams and lost 0.12% of the requests. But **the relays took 86 ms/s against 78** in an earlier run on TCP, while the event loop rose from 223 to 246.
The runs are not a controlled pair: the hosts withheld 10% against 7.5%.

- Part of the local gain is an artifact. On loopback, a server's `send` also pays for the client's TCP input. These VMs instead pay for each packet that they send, whatever its protocol.
- 2% of the requests were repeated, and 94% of those had arrived: their replies were late. Each timeout then moved that connection's next requests to TCP, where each woke the relay.
  Since `116c4c6c`, an isolated timeout probes again at once, and repeated requests are collected like others. **That has not run on separate machines.**
- The generators took 119 µs for a row against 79, but their threads without any socket rose by the same factor. They were smaller, and shared fewer wake-ups.

## What stands in the way

Shares are of a server's profile in its second minute, without TLS.

| Cost | Share | Why it stays |
|---|---|---|
| Compilers | 14% | It ends within minutes, and so says nothing about day 30. |
| Receiving and answering datagrams | 14% | Two thirds are the kernel's path for one packet each way. |
| Deciding and applying writes | 13% | Cache misses; [prefetching](foreground-cpu.md) gained under 1%. |
| Flushes and their files | About 16% | Not the transport's. |
| Reads | About 10% | [Barriers are a third of it](../storage/read-barriers.md#can-barriers-be-cheaper). |
| The client | | The generator is a fifth, and system calls another. No other item exceeds 8%. Several, such as a `ThreadLocal` lookup at 5%, are slow only because one thread serves thousands of clients. |

## What went wrong

- The first fault test never let a datagram overtake the stream, because both had the same link delay. The injected bug `EARLY_DATAGRAM_DELIVERED` survived until the stream lost packets too.
- Injected bugs in the transport had no effect at first: the rewriting class loader shared the `runtime` package.
- The guess that datagrams would meet the client's target was wrong. Its system calls are a fifth of its CPU on either protocol.
- Without TLS, a message relied on UDP's checksum, which IPv4 makes optional, and had no direction. A proxy that flipped a bit in 2% of the datagrams and returned another 2% to their sender caused 582 wrong answers in 25 s. With a CRC32C of the nonce and the message, it caused none. The CRC's cost was not measured.
- Clients on JDK 25 silently stayed on TCP, because the code required `Unsafe` where it needed only a direct buffer. The launcher's options hid that from every benchmark.

## Rules and figures of release 0.3.0

Clients on Linux send small lingered writes over UDP, which saves a server CPU. If a firewall drops UDP, they use TCP by themselves.
The server's `datagram` metrics count these requests and their losses. Set `net.core.rmem_max` to 4194304 or more, so that a short pause of a server loses none.

Prefer CUBIC, which is Linux's default congestion control, on nodes and clients. Rowshard asks Linux not to double the retransmission timeout of its sparse connections, and that has no effect with BBR.
