# The cost of handshakes after a restart

## Problem

Twelve servers with TLS passed the arrival rate only 12 s after their restart. Their relay threads took 0.5 to 0.6 cores for 14 s, and the generators had no idle CPU.
On one machine, 4,000 clients opened 35,000 connections to three restarted servers, instead of 12,000. A map request replaces a silent connection after 1.5 s and a write after 3 s, but a cold server's queue of handshakes is longer.

A profile of a cold relay thread, with one certificate for all clients:

| Share | Work | Change |
|---|---|---|
| 22% | PKIX validation of the client's chain, in cold Java code that the compilers then had to optimize | An accepted chain is cached until its expiry, for one set of authorities. A client thus validates each server's once. |
| 5% | Compressing the server's certificate, which Netty does by default | Off |
| 13% | BoringSSL's key exchange and signature | None |
| The rest | Netty, sockets and the first requests | Nodes no longer issue session tickets, which no client used. |

Netty also encrypted each context's key in a PKCS #12 store and decrypted it again. That was 45% of the I/O threads of a generator that connected 2,000 new clients. A context now gets a key manager.

## Results

Three servers with one core each, 4,000 clients and 20,000 rows/s were killed, and started 5 s later. The first two rows alternated on one machine.

| | Connections, in thousands | Failed writes |
|---|---|---|
| Before | 37.0, 34.9, 35.9 | 220,906, 131,545, 25,042 |
| With the changes above | 26.9, 26.1, 21.1 | 80,789, 173, 862 |
| Also the [order of compilation](../runtime/compilation-order.md) | 22.6 | 2 |
| Also a retry that continues the handshake | 14.6 | 0 |

The last two rows are one simultaneous pair. In another pair the host withheld a fifth of the CPU, and they failed 119,334 and 64,699 writes. In no run of this table was the p99 under 500 ms within 27 s.

On twelve machines, the next run passed the arrival rate after 9 s instead of 12, although its nodes had no class archive. That run had other hosts, and other changes too.

## Continuing a handshake

| Option | Outcome |
|---|---|
| Longer timeouts while a connection opens | Not built. A paused server accepts connections too, and probes must fail in time. |
| The RPC layer holds its frames until the connection opens, and keeps it after a timeout | Not built. It would have to know, through four wrappers, whether the TCP connection exists. |
| The network keeps a closed connection's socket until its handshake ends, and gives it to the next connection to that address | Chosen. No caller changes, and a call that timed out is still never sent. |

The cost: if a machine vanishes in the middle of a handshake, retries use that socket until the handshake's timeout of 10 s. A name with several DNS records is exempt, because its retry should try another.

## Not changed

- **The hybrid key exchange (X25519 with ML-KEM-768)** is now the largest part: a quarter of the relay's time. X25519 alone would save 15%, and lose the protection against later decryption by a quantum computer.
- **Resumption** would need ticket keys that survive a restart. It repeats that key exchange, and saves only the signatures.
- **Clients with different certificates** still cost a restarted server one validation each. We did not measure that case.
