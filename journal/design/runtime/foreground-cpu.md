# Sockets, wake-ups and the event loop: what is left to save

## Problem

The aim was 1.4 times the rows per CPU second of `1a56ca9f`, a TLS cost of 10% and 0.6 times the client's CPU. **The changes here reach none of these.**
They save 0 to 2% of a server without TLS and about 7% with it, and 2 to 15% of a client.

`72060568` had lost nothing against `1a56ca9f`: 13,458 against 13,444 rows per CPU second, in one simultaneous pair. Its profile, after 50 s at the fleet shape:

| Part of a server | Share | Of which |
|---|---|---|
| Relay | 25% | `send` 14.2, sleeping and `epoll` 4.5, `recv` 2.5, Java about 3.5 |
| Event loop | 37% | Deciding writes 8.7, sleeping 2.8, the log's LZ4 2.3, replies 1.8; most of the rest is flush and log traffic |
| Compilers | 15% | |
| Flushes and their files | 16% | |
| Log writes | 4% | |

If deciding a write and encoding its reply cost nothing, a server would save 1.12 times as many rows.

## Method

Every cluster has three servers and 4,000 clients at 20,000 rows/s, and is compared only with clusters that ran at the same time.

- **Shared:** one pair on a 32-core Xeon guest with other work, at a load average of 20 to 80.
- **Saturated:** eight clusters on a dedicated 32-thread EPYC guest, six times. That was too many: they used about 25 cores, and every write p99 was near a second.
  The first round is omitted, and for TLS the second, because those were disturbed. A saturated machine has few wake-ups to save, so it understates such changes.

## Changes

| Change | Gain by itself | Outcome |
|---|---|---|
| Small frames bypass Netty's pipeline on every loop, and with TLS (`DirectSocket`) | Saturated, with the next two changes: 5.5 to 7.7% more rows per CPU second with TLS, and -0.8 to 2.0% without. TLS cost 26 to 27%, and now 19 to 23%. Clients save 7 to 13% with TLS and 2 to 9% without. | Kept. |
| A client reads lingered replies at its next timer, and rounds its send times to 2% of the linger instead of 1% | Shared, with the change above: the client fell from 70.4 to 59.8 µs per row, its wake-ups from 10,400 to 5,500 a second, and the relays from 291 to 263 ms/s. Saturated, by itself: none. | Kept. The relays gain only on loopback, where a sender pays for waking the receiver. |
| A group is appended once its collected requests are decided, not an eighth of the budget later | No CPU: -3.5 to 2.8% saturated. The write p90 beyond the linger fell from 3.4 to 0.8 ms in one shared pair. | Kept. It returns the time that a reply may now wait in the client. |
| A reload of unchanged TLS files no longer signs and verifies with the key | The reloading threads of three servers and three coordinators took 18 ms/s, or 1%. Not measured afterward. | Kept. |
| Prefetch the client, range, session slot and memtable of each collected request (`d9284def`) | See below: 0.6 µs per request, or under 1%. | Removed in `879b7df3`. It touched 23 files. |
| Poll once for each group | With no reads on either side: 2.2% shared, and -2.3 to 2.2% saturated. | Not kept. |
| The loop adds its own tasks to a plain list, without an atomic update | Client threads 662 against 660 ms/s, although the profile charged the queue 3%. | Not kept. |
| C2 without its loop optimizations | Compilers 122 against 102 ms/s, or 2% of a server's second minute. | Not kept: it gains nothing later, and may slow tight loops. |

**Polling once.** An earlier prototype had gained 9%, but its gets waited for the group, and so needed no barrier. To keep gets fast, they would need a second connection.
A client reads from each server about once a minute, so that doubles a server's connections and TLS handshakes, for at most 2%. Clients of 0.2.0 would still need the 6 ms poll.
The kernel offers no other way to wake for some bytes of a socket only, apart from urgent data, which Netty's transport cannot send.

**Prefetching.** The profile suggested that a write mostly waits for about 50 cold objects. One server chose a window at random for each batch, and timed the batch.
Cells are ns per request on three servers, after 80 s:

| Window, requests | None | 8 | 32 | The whole batch |
|---|---|---|---|---|
| Prefetch and handling | 7,481-7,779 | 7,002-7,142 | 6,946-7,168 | 7,479-7,677 |
| The prefetch alone | | 1,994-2,092 | 1,941-2,030 | 1,913-2,026 |

The guess was that overlapping the misses would halve the time. They are only a third of it, and Java can prefetch only with ordinary loads, which overlap little.
The frame's copy (0.4% of the profile) and the allocations (garbage collection is 1%) are smaller still, and stay.

## What went wrong

After an invalid record, BoringSSL's engine reports success and asks for a `wrap`, which sends the alert. The first direct path ignored that request and left the connection open.
`TlsTransportTest` found it. Such a result now closes the connection.

## What stands in the way

| Cost | Measurement | Why it stays |
|---|---|---|
| TCP for one request and reply | 16% of a server, nearly all in the kernel | A client's next request is 0.8 s away, so nothing shares a packet or finds the socket cached. |
| Reads | Without the 1% of reads, a server saves 8 to 10% more rows | A barrier wakes two followers and the owner. At 70 reads a second, few can share one without waiting longer. |
| TLS | BoringSSL and its JNI wrapper are 7% of the profile in the relay alone | Its state for an idle connection is cold, and it allocates a buffer for each record. |
| Compilers | 10 to 15% in the second minute | Lower thresholds would only move that work into a restart. |
| The client | G1's refinement is 22%, and `send` 11% | Each request stores references in a dozen old objects, over several layers. |

[Datagrams](datagrams.md) were built later, and a barrier turned out to be [less than half of a read](../storage/read-barriers.md#can-barriers-be-cheaper).

On a machine that lacks CPU, 12,000 TLS handshakes could starve the writes for about a minute. They now [run in time slices](../security/tls.md#thousands-of-handshakes-at-once).

## A second profile, with datagrams

A server of `2ca916dc` took 59 µs per row in its second minute: the loop 46%, the compilers 16%, the UDP relay 14%, and flushes, log writes and replica writes 5 to 6% each.
Of the loop's share, deciding writes is 13 points, replies 3, and the log's LZ4 2. The largest single items are the replies' `sendto` at 6%, and LZ4, `epoll` and disk writes at 4 to 5% each. No Java method exceeds 1.2%.

**The compilers repeat no work.** In 125 s, C2 compiled 2,416 methods 2,550 times, and discarded 64 compilations. The largest 100 are a third of its code. What it compiles after the first minute are the paths of reads and flushes, which run 10 to 100 times a second.

Most variants ran as different servers of one cluster, once, at a load average of 50 to 110. Differences of about 2% are noise, because the servers' rows differ by as much.

| Server change | Compilers in the first 95 s | Other threads from second 55 on | Outcome |
|---|---|---|---|
| One copy of a datagram instead of two, one queue entry for a batch, and no look at an idle stream | | -1.4%. In profiles, receiving fell by a fifth and collections by 30%. | Kept. The three were not measured apart. |
| `InlineSmallCode=500` | -14 to -16% | 0%, but +5% from second 90 on in a pair of clusters, whose clients differed by 3% | Not kept. |
| All inlining limits halved | -26% | +4%, with 5% fewer rows | Not kept. |
| No loop optimizations | -14% | -1%, with 4% fewer rows | Not kept. |
| Ten times the thresholds of C2 | -45% | +13% | Not kept. |
| A third of those thresholds | About +20% | No gain | Not kept. |
| C1 alone | -92% | +27% | Not kept, although the first 95 s cost 21% less in total. |
| Huge pages for `malloc` | | -2%; 0% | Not kept. |
| The parallel collector | | Inconclusive: that server had 12% more rows | Its full collections [could evict a server](garbage-collector.md). |

The options that save compilation are paid for afterward, and a server runs for weeks.

Client variants ran as two generators of 2,000 clients on one cluster.

| Client change | CPU per row | Outcome |
|---|---|---|
| A short timer joins an existing slot | 0 to -3%, with 4 to 12% fewer wake-ups | Not kept: within the noise. |
| Send times rounded to 4% of the linger | -2% | Not kept: within the noise, and replies could wait longer. |
| Caches of the last table's routes, of the first thread's failure owner, and of the absence of map changes | -3.3%; -3.7% | Not kept: three caches, which matter mostly with thousands of clients in one heap. |
| `-XX:+UseTransparentHugePages` | -8% | An option of the application. |

A request takes two or three steps of the pipeline and two timers, and each finds its client's objects cold. Reaching 0.6 times the CPU of `1a56ca9f` would take a pipeline with a few large objects, which was not built.

With TLS, the datagrams' AES-GCM is 4% of a server, of which two fifths is `Cipher.init` on a cold cipher. BoringSSL is about as much, on the connections of peers, reads and repeated requests. Nothing changed there.
