# When a client leaves datagrams

## Problem

After a rack's loss on 30 VMs (`8d11fb85`), the survivors' TCP relays took 100 to 127 ms/s for 30 s, and their UDP relays 30 to 42. Before the fault, those had taken 9 and 54.
Most writes had moved to TCP, although the servers' mean latency had fallen to about 60 ms. A request on TCP takes about four packets instead of two, so servers paid most for a row when they had the least CPU.

We found three causes. The VM run has no counters that separate them, and writes that are retried after a move also use TCP.

1. The fixed timeout of 150 ms took a slow server for a lossy path. In one local overload, 10 of 299 repeated requests a second had been lost.
2. A timeout and the next probe each doubled the suspension, to 2, 8, 32 and 128 s. It outlasted the overload.
3. A write used UDP only if no other call was in flight. A client that has seen a late server keeps a long poll for the map pending for up to 32 s, and its writes to that poll's server stayed on TCP.
   On three servers, counters in a debug build showed a third to four fifths of the writes behind such a poll. **We had blamed the backoff for all of it.**

## Decision

- The timeout is three times the connection's recent peak latency, between 150 and 300 ms. Latency counts from the last transmission, so a loss does not lengthen the next timeout.
- The suspension ends when a slow server is fast again. On a path that drops datagrams to a fast server, it grows as before.
- A long poll does not count as a call in flight.

The cost is that a datagram that is lost on its way to a slow server waits up to 150 ms longer.

## Measurements

Each row is one simultaneous pair of clusters, with three servers and 4,000 clients at 20,000 rows/s. The servers were stopped for 0.1 to 0.5 s at a time, and ran for 0.15 s in between.
The machine's load average was 90 to 130, which added stalls of its own, so only the cells of one row compare. CPU excludes the compilers.

| Variant | Write p50, ms | Packets/s | Server µs per row | Outcome |
|---|---|---|---|---|
| A timeout of up to 600 ms, alone | 201 → 189 | 73,400 → 70,100 | 49.4 → 48.6 | Long polls kept nine tenths of the writes on TCP. |
| That, and a suspension that only doubles (`2863a3e2`) | 25 → 22 | 53,000 → 38,600 | 46.9 → 42.9 | Replaced; see below. |
| Up to 300 ms, that suspension, and datagrams beside polls | 1,376 → 1,188 | 58,700 → 64,100 | 39.9 → 39.7 | Not kept: repeats doubled. |
| The decision above (`8c6e1344`) | 598 → 424 | 60,600 → 53,300 | 45.9 → 42.3 | Kept. Datagram requests rose from 1,700 to 10,400 a second, and the p99 from 3.8 to 4.1 s. |

With 2% of the packets dropped and pausing servers, the 600 ms timeout raised the p99 from 909 to 1,188 ms, between two generators on one cluster. It also exceeded the 400 ms after which a client starts a long poll. The final version was not measured with loss.
With the shorter suspension, `slowServerReceivesFewRequestsTwice` counted up to 90 repeats instead of at most 10, because that server's latency lies around the timeout.

A server that is slower than 300 ms still moves its clients to TCP. Only the server knows whether a repeated request was lost, and the protocol has no field that tells the client.

## Rules and figures of release 0.3.0

A client first sends a *probe* of 1,400 bytes, whose `messageBytes` is 0, and the server returns its header. A client that has no reply after 150 ms, or up to 300 ms from a slow server, repeats its request, and the server then repeats the reply.
It then probes again, at once after an isolated timeout or when a slow server is fast again, and otherwise within 256 s. A server answers a request with at most one datagram, which is no larger.
