# Server CPU at the fleet shape, and the highest rate

## Problem

A server spent 56.5 µs per row against a roofline of 38.2 µs, and its p99 exceeded 50 ms at 160,000 rows/s on 12 cores.

## Profile

async-profiler on one of three servers, 80 s into a load of 6,667 rows/s each. The profile is flat: most samples are the
first touch of an object or a socket that has been idle for 0.8 s.

| Thread | Share | Largest parts |
|---|---|---|
| Event loop | 32% | Applying rows 8.3%, sleeping and waking 3.4%, compressing and sending groups 3.0%, encoding replies 1.4% |
| Socket relay | 32% | `send` 15.0%, `epoll_wait` 4.4%, `recv` 2.1%, Netty's read path about 3%, its write path 2.3% |
| JIT compilers | 18%; 9% without the profiler | About four optimizing compilations a second, of code that runs once for each group, get or flush |
| Log writes | 6.6% | `pwrite` 3.7% |
| Flushes | 6.1% | |
| Garbage collection | 2.7% | Card refinement 1.7% |

A request takes one `recv` and one `send`, and the relay wakes 400 times a second for 5,200 requests. Its kernel time, 23.5 µs
per request, is about the whole cost of the roofline's server that only acknowledges.

## Changes

Each change was measured inside one cluster, with two old and two new servers under the same load at the same time. That
removes most of a shared machine's noise. Each comparison ran once, and each figure is one server's.

| Change | Old, ms/s | New, ms/s |
|---|---|---|
| Frames go straight to an idle socket, and long timers share slots: the relay's user time | 46, 49 | 40, 40 |
| ... card refinement | 18, 20 | 12, 8 |
| ... the whole server without the optimizing compiler | 460, 472 | 461, 433 |
| Less inlining: the optimizing compiler | 40, 37 | 28, 21 |
| ... the event loop | 152, 159 | 158, 159 |

Both together, alternating on a quiet machine with six servers, after 65 s of warm-up. The new version also had the small
pre-writes that [synchronous-writes.md](../design/client/synchronous-writes.md) describes.

| Rows per CPU second | Old | New |
|---|---|---|
| Fleet | 16,256; 16,197; 15,063 | 17,665; 16,785; 16,980 |
| Bulk | 58,467; 60,583; 55,767 | 62,839; 53,221; 60,448 |

## Not built

| Option | Why not |
|---|---|
| `io_uring` | It saves system call entries, but the time is in TCP below them: `tcp_sendmsg` is 13.6 of the 15.0 points of `send`. The prototypes took 29 to 52 µs per request with it, against 33 to 39 µs with `epoll`. |
| An `epoll` handler of our own in place of Netty's channel | At most 3%, for a second transport beside the one that TLS needs. |
| Holding gets for the next group | Barriers cause about half of the loop's 630 wake-ups a second, by calculation. But a get would wait up to 33 ms. |
| A longer poll interval in the relay | About 1% by calculation, and gets would wait for it. |

## The highest rate

The first guess was that the generator's four I/O threads were saturated. They were 70% busy, and ten threads only raised the
client's CPU. No thread was saturated at any rate. Six servers on 12 cores, one run of 6 s for each row:

| Rows/s | Code | Generator threads | p50, p99 in ms | Server cores | Busiest relay | Busiest loop |
|---|---|---|---|---|---|---|
| 160,000 | Old | 4 | 5, 25 | 7.5 | 52% | 40% |
| 160,000 | New | 4 | 4, 18 | 6.9 | 50% | 39% |
| 160,000 | Old | 10 | 8, 29 | 8.2 | 60% | 40% |
| 160,000 | New, on a host that withheld CPU | 10 | 28, 74 | 8.0 | 60% | 37% |
| 220,000 | Old | 10 | 171, 733 | 9.5 | 65% | 42% |
| 220,000 | New | 10 | 29, 67 | 9.3 | 72% | 45% |

The earlier miss at 160,000 rows/s did not recur. At 220,000, the servers use 78% of their cores, and the relays take 4.3 of
those 9.3. The remaining latency is probably run-queue delay, as a commit needs seven threads in three processes. That was not traced.

## The cost of admission, the handshake and the cluster time

**The fleet shape on three servers saves about 5% fewer rows per CPU second than at `07e0e70`, and this is not fixed.** Each pair ran at the same time on a
shared machine, with `bench --clients 2000 --ramp 5 --warm-up 25 --duration 60 --verify none`.

| Version | `07e0e70` | New | Difference |
|---|---|---|---|
| Unchanged | 13,961 | 13,169 | -5.7% |
| `-XX:-UsePerfData`, and expiry steps of 4 s | 14,184 | 13,539 | -4.5% |
| `-XX:-UsePerfData`, and expiry steps added to other transactions | 13,126 | 12,451 | -5.1% |

| Threads of all nodes in the first pair, from `schedstat` | `07e0e70`, ms/s | New, ms/s |
|---|---|---|
| Servers' event loops | 483 | 523 |
| Relays | 482 | 489 |
| Servers' compilers | 194 | 210 |
| Flushes, compactions and replica writes | 117 | 123 |
| Log writes | 98 | 99 |
| Coordinators | 46 | 68 |

The event loop's difference was 34 to 43 ms/s in every pair, and has no large part. In `perf` it is spread over the path of a request: `VerifiedConnection`,
`RpcServer.Peer`, interface calls and the scheduler. Cache misses on the added objects of an idle connection are the suspect. The check of unknown fields does
not show, because write requests are not protobuf.

| Change | Gain by itself | Outcome |
|---|---|---|
| `-XX:-UsePerfData`, which stops a sampler that wakes every 50 ms | 5 to 8 ms/s, or 0.5% | Kept. |
| Expiry steps of 4 s unless a table has a time to live or a short key retention | About 15 ms/s, or 1% | Not kept: keys would expire later than the documented 1 s. |
| Expiry steps added to other transactions | About 2 ms/s, within the noise | Not kept. |

The coordinators' loops took 7 ms/s more even with the long steps. That is probably the tick, which now counts clock votes and builds the replica status.

## Admission, cluster time and replica checks, on a dedicated machine

Rows per CPU second of `bench --duration 40` on six servers, alternately:

| New commit | 07e0e70 | New |
|---|---|---|
| `dd53fd7` | 14,917; 15,505; 14,617 | 13,621; 15,501; 14,573 |
| `ab09649`, on a contended host | 12,492; 11,435; 16,340 | 12,069; 13,654; 16,572 |

Both series are too noisy to confirm or refute the loss of about 5% that simultaneous runs showed.

## After credits, session accounting and run format 3

**`b26bf998` saves 15% fewer rows per CPU second than `0793b80` by the medians, and the goal of 1.2 times `07e0e70` is missed.** Six servers on 12 cores of a
dedicated machine, alternately, with a new cluster for each run and `bench --ramp 10 --warm-up 60 --duration 30 --verify sampled`. Both had the same generator.

| | `0793b80` | `b26bf998` |
|---|---|---|
| Rows per CPU second | 19,191; 17,739; 16,312 | 16,977; 14,555; 15,155 |
| Write p99 beyond the linger, ms | 3.6; 3.7; 4.0 | 4.2; 4.9; 4.6 |
| Get p99, ms | 9.5; 9.6; 10.4 | 12.2; 13.5; 13.5 |
| Log groups per second | 212; 211; 212 | 211; 212; 211 |

Most of the loss comes from the fivefold `Tier4` compile thresholds of `429ca9a7`, which are meant for restarts. Three clusters of three servers ran at the same
time on a shared machine, once, with 60 s of warm-up. Threads are in ms/s, from `schedstat`. A longer warm-up was not measured.

| Version | Rows per CPU second | Event loops | Relays | Compilers | Log writes | Flushes |
|---|---|---|---|---|---|---|
| `0793b80` | 12,853 | 532 | 513 | 144 | 105 | 56 |
| `b26bf998` | 11,499 | 645 | 469 | 197 | 123 | 72 |
| ... with the default thresholds | 12,581 | 558 | 468 | 172 | 104 | 71 |

| Change | Gain by itself | Outcome |
|---|---|---|
| Any write keeps a client from being idle, and an acknowledgement shares the next group | Against `0793b80` at the same time, from 0.75 to 0.94 of its rows per CPU second, and from 780 to 112 groups/s against about 106. One pair each, on an overloaded machine. | Kept. A fleet client had acknowledged most increments separately, and each acknowledgement probed 200 ranges and cut a group. |
| Key intervals are selected without draining their heap | From 0.8% to 0.5% of the profile | Kept. |
| The relay polls every 6 ms instead of 3 ms | 14,298; 15,012; 14,340 against 15,777; 15,829; 15,384, alternately after 40 s of warm-up. Unrelated threads fell too, so much of that is noise; the relays above suggest 3%. | Kept. Relays wake 28% less. Get p50 rose from 3.5 to 5.1 ms, and p99 from 11.1 to 12.5 ms. |
| Small responses on the heap, copied through one direct buffer | 0.3% of the profile | Not kept. |

Not tried: shared barriers, for which get p99 has little margin left; recycled flush files; and a receive handle that writes no reference for each read.

## Direct reads, and what is left

**`890cf624` saves 2% fewer rows per CPU second than `0793b80`** ([figures](earlier-performance.md#server-cpu)). Its relays are cheaper, but run format 3 adds a quarter to the
flush threads and to the final flush, and more code takes longer to compile. With only 25 s of warm-up, `f311c60e` was 6 to 12% behind in three pairs.

| Part of a server's profile, after 75 s | Share |
|---|---|
| Replies' `send`, of which waking the generator's threads is 4.6 and its TCP input about 5 more | 20% |
| The relay's `recv`, `epoll`, sleep and Java code | 13% |
| Parsing and applying writes, and encoding replies | 12% |
| Log groups on three replicas | 15% |
| Flushes and their files | 13% |
| Gets and their barriers, for 1% of the operations | 10% |
| Compilers; code that they have not optimized yet | 7%; 3% |

| Change | Gain by itself | Outcome |
|---|---|---|
| The relay reads a small input itself, past Netty's channel | Its Java code fell from 6.7% of the profile (`0793b80`) to 4.4%, in one profile each. It was not alternated alone. | Kept. It wraps Netty's handle, so TLS, large inputs and errors take the old path. |
| A young generation of at least 20% | 101 pauses of 2.8 s in all, the longest 61 ms | Not kept. |
| A pause target of 50 ms | 48 pauses of 1.9 s in all, the longest 74 ms | Not kept. |

The defaults had 195 pauses of 5.9 s, the longest 103 ms, in a run two minutes earlier. Each is one run of three servers with the equilibrium shape, at a load average of 50 to 100,
and no failover was measured. **This is the next thing to try.** That shape promotes 8 to 10 MB/s, G1 shrinks the young generation to meet its target, and a server pauses about
once a second. That probably sets the p99 of gets during merges.

| Rejected by calculation | Why |
|---|---|
| A budget of a quarter of the linger | 2.5%, but replies would miss TCP's delayed acknowledgement at 40 ms (a request now takes 3.1 packets), and gets would wait behind longer batches. |
| Appending a group at the end of its batch | 1%, but each increment that reads a run would need another group. |
| Lower compile thresholds | They move the compilers' work out of the measured phase and into a restart. |
| One array for a memtable's chains; edge-triggered `epoll` | Under 0.5% each. |

## As many files as at day 30

No earlier profile had more than 25 runs per range. Three servers were filled with 69 runs in each of 600 ranges, using `max-log-size=1MiB` and fan-ins of 200. Two copies
then took the fleet shape with `--device-keys --idempotency-keys` at the same time, on a shared machine. Each cell is one server's profile in ms/s, after 200 s at 3,333 rows/s.

| Change | Part of the profile | Old | New |
|---|---|---|---|
| A run keeps handles to its cached indexes, in place of up to three Guava lookups for each probe | `Run.peekPresence` | 28.0 | 10.5 |
| A range skips its 2 s maintenance while its runs, the holders' health and the policy's period are unchanged | `maintainRuns` | 13.5 | 3.6 |
| A directory is listed once in 30 s for each 10,000 files | `ReplicaInventory` | 4.6 | 0.2, as the profile had no listing; about 0.9 by calculation |
| A scrubbed part counts as at least 32 KiB | The scrub of 8 KB files, in an earlier pair at 6,667 rows/s. This pair had larger files and no gain. | 32.5 | 12.3 |
| All, with the young generation below | Rows per CPU second | 10,518 | 11,424 |

The model had omitted the maintenance and the listings. Maintenance is not skipped while a holder is down, or while a range reads its footers after a move, at one in 2 s.

## New clusters and equilibrium, again

**Neither improved measurably, and both miss their targets.** Six servers on a dedicated machine, alternately, with `compare run` and a new cluster for each run:

| Load | Version | Rows per CPU second | Write p99, ms | Get p99, ms |
|---|---|---|---|---|
| Fleet, after 60 s | `07e0e70` | 17,996; 18,628; 16,050 | 3.4; 3.5; 5.5 | 9.5; 9.7; 11.8 |
| | `30c9edcc` | 14,747; 18,070; 15,990 | 5.1; 4.2; 5.3 | 14.3; 11.8; 13.1 |
| Equilibrium, 45 s to live | HBase | 3,268; 3,318; 3,218 | 1,417; 2,818; 3,162 | 1,057; 2,114; 2,261 |
| | `bb5c4d73`, before these changes | 12,277; 11,244; 11,394 | 6.0; 7.7; 6.2 | 15.4; 19.3; 14.2 |
| | `adfeb853` | 11,693; 10,934; 12,181 | 5.9; 6.4; 5.7 | 16.6; 17.7; 16.2 |

The next figures are from clusters of three servers that ran at the same time, on overloaded machines. Only their CPU times mean anything. In two such rounds the new fleet was 4 and 6% behind
`07e0e70`: its loops took 70 ms/s more of 1,300, the optimizing compilers 55, the coordinators' loops 10 and flushes 40, and its relays 95 less.

| Change | Gain by itself | Outcome |
|---|---|---|
| A young generation of at least a quarter of the heap, up to 160 MiB | In equilibrium, 40 and 42 pauses against 111 and 144, and half of the collector's CPU: 1% of a server. The longest pause rose from 68 to 76 ms. None in the fleet shape. | Kept. **The guess that pauses set the p99 of gets was wrong**, as the table shows. No failover was measured with it. |
| `MaxTenuringThreshold=1` as well | None | Not kept. |
| Huge pages for `malloc`, with memtable slabs of 8 MiB | 13,992 and 14,831 against 13,824 and 15,132 | Not kept. |
| Half of the inlining limits | Compilers took 41 ms/s less, and the loops and relays 46 more. One pair. | Not kept. |
| The default trap limits | 1%, in one pair | Not kept: the limits of 0 protect failovers. |
| A checkpoint iterates over the outcomes instead of looking each up | The lookups were 0.7% of the equilibrium profile. Not measured afterward. | Kept. |

Equilibrium costs 44% more than the fleet shape. A third of the difference is creating, syncing and renaming four times as many files, and `ext4` without a journal spends 2% of the profile
in skipping recently deleted inodes. Recycling run files might save 5% there, but a purge would have to erase them. It was not built. Six times HBase needs 19,600, which is more than a new cluster saves.
