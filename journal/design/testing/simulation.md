# Deterministic simulation

## Problem

The promises depend on orderings that real processes reach rarely and never twice: a fence that races an append, a
crash between a flush and its manifest, a frame that arrives after its retry. SIGKILL also keeps unsynced data, so it
cannot reveal a missing sync.

## Design choices

| Choice | Alternative | Why |
|---|---|---|
| Simulate `EventLoop`, `Network` and `Disk` | Simulate at the RPC level | The codecs, checksums, buffer ownership and file formats are then under test too. |
| TCP semantics | Drop, repeat and reorder single messages | The product relies on order within a connection. Repeats and reordering arise across connections, as in production. |
| A background task is one step | Real threads under a scheduler | One thread replays exactly and costs about 0.3 s per seed. A disk hook still ends a process between two operations. Data races are out of reach. |
| A random subset of fault types per seed | All types in each seed | Repeats of a few types reach states that a mix undoes. Not measured separately. |
| A fixed budget of lost disks | Renew it after each repair | No seed leaves the fault model, so no failure needs a judgement. Long sequences of losses are left to the real-process suite. |
| Bugs injected with Javassist | Switches in the product | The product stays free of test code. The cost is a list of method names to keep current. |

A CPU profile of 600 seeds was flat: the event queue took 12% and no other method more than 2.2%. Two JVM processes with
different thread counts gave identical counters for 400 seeds. All times here are from a shared, loaded machine.

## Bugs found

No seed has produced a wrong answer. Each module had been tested on the simulator before the first cluster seed ran.
Every bug below concerns liveness or a leak.

| Found by | Bug | Fix |
|---|---|---|
| 1 of the first 500 seeds | A running log replica with a corrupt copy failed every fence. With the second replica empty and the third restarted, recovery never had three answers, and the range stayed unavailable. | A corrupt reply counts as an answer without the file. |
| 7 of the first 500 seeds | After an I/O error in a deletion or a creation, the file stayed on disk until the next restart. | Deletions are retried. |
| 1 of 12,000 seeds | The bytes of a range that kept refusing were charged to a separate share of the client's buffer, so its server seemed to have no writes. If the server then died, the client never fetched the map again. | The check looks at the queues, not the share. |
| Fleet simulation, loss of a rack | A tenth of the clients sent their long poll to another dead server, and waited 5.5 s for each such choice. The slowest row took 23.6 s at 300 servers, although eviction takes under 2 s. | A poll is abandoned when its connection does not open or its answer is overdue, and the first poll of a stall is 2 s. At 30 servers that alone gave 13.2 to 6.6 s; asking again without a wait gave 4.2 s. At 300 servers both gave 6.9 s. |
| Lasting faults, 4 of 25 | An idle server that was cut off from its peers sent healthy heartbeats. The balancer gave it ranges, which never opened. | An idle log sends a barrier every 5 s, and reports it as a stall. |
| Lasting faults, 1 of 48 | A server with a failed disk could not store metadata versions, so it acted on nothing, and still looked healthy. | The blocked write counts as a stall. |
| Lasting faults, 1 of 2,500 seeds | Such a server never learns of its eviction and refuses as overloaded. A client looked for a new owner after 2 s of refusals, so with a shorter delivery timeout it never did. | The wait is at most half the delivery timeout. |

The last three show a blind spot of the first design: healing all faults before the liveness check hides every failure
that the cluster should have worked around. 7,000 seeds had passed just before one server was left broken.

## What the deliberate bugs showed about the simulation

Failing seeds among 100, with all fault types, before any tuning:

| Bug | Seeds | Bug | Seeds |
|---|---|---|---|
| No prefix rule | 70 | Release without a flush | 15 |
| Log released early | 55 | Restarted replica trusted | 6 |
| New nonce on retry | 53 | Flushed records replayed | 6 |
| No log sync | 42 | No directory sync | 4 |
| Reply before commit | 41 | Commit after two replicas | 4 |
| No run sync | 38 | Flush reported early | 3 |
| Coordinator reply before commit | 37 | No run checksum | 2 |
| Unknown reported as not applied | 33 | Read of the open group | 1 |
| Sessions not replayed | 22 | **No fence, no read barrier, no expiry floor** | **0** |
| Sessions not flushed | 15 | | |

By then 3,000 seeds had passed, without testing three central mechanisms. Each needed a new fault:

- **No fence.** A partition that gets a server evicted also cuts it off from its followers, so it commits nothing with or
  without a fence. `FALSE_SUSPICION` blocks only its coordinators and its new connections, which fails the witnesses'
  pings while the log keeps running. With only that fault, 40 of 50 seeds fail.
- **No read barrier.** A client's own stalled write made it fetch the map before it could read stale data. A client that
  only reads, and longer isolations, gave 3 of 50.
- **No expiry floor.** No frame outlived its session. `LATE_FRAMES` holds one connection while retries use another, and
  delivers it up to 45 s after the load ends: 14 of 50.
- **Read of the open group** stayed rare, 0 of 300 with only kills, because the writer's retry applies the row that the
  read revealed. Crashing the writers too after any reply to the reader gave 0 of 80. A burst of reads just after a write
  arrives, then that crash, gave 2 of 80, and 1 of 200 at a later commit. It later fell to 0 of 250. The open group usually reached a
  follower before the crash. Dropping the server's groups, but not its barriers, during ten bursts of reads gives 4 of 40.

## Fleet simulation

Every server holds the whole map, so one JVM holds 200 million routes for 1,000 servers and 200,000 ranges. That run
filled a 62 GB heap during the loss of a rack and was stopped. Its later phases were measured with 40,000 ranges, where
31 GB lasted until the whole-cluster restart.

The phase that kills the coordinator shows rows of about 3 s. They belong to the rack loss before it: without that phase,
the slowest row at 30 servers takes 214 ms.

## 100,000 seeds

The first run of seeds 100,001 to 200,000 had one failure. Seed 167641 reported a saved increment that its row lacked. The check
was wrong: the read began at 7.004 s and the increment was acknowledged at 7.440 s, 24 µs before the read returned. The check now
repeats such a read, and all 100,000 seeds passed. An independent review of that change found that it skipped the first read's
other assertions, and that the expected sum could wrap together with the counter. Both were then tightened.

## A deposed coordinator that judged a commit

Seed 255551 was the one failure among seeds 200,001 to 300,000. A paused coordinator resumed after its successors had taken some of
a server's commits. It applied a later one in memory, took a live file for garbage, and reported the server as defective. Its
transaction could not commit, so no data was at risk, but the error and its metric were false. `Commit` was the one call that
changes metadata without the server's highest metadata version. It now carries it, and such a coordinator steps down first.

## Why 200,000 seeds missed the loss of saved writes

Targeted tests on real processes then lost writes or got wrong answers in many ways. None was a rare interleaving, and more seeds would
have found none: each lay outside what the generator could produce or the checker could see.

| Fault of the product | Why no seed could find it | Now |
|---|---|---|
| No check of the cluster ID | A seed had one cluster, so no foreign directory or client existed. | A former cluster runs first on the same addresses. |
| Old and missing replicas decided a log's length | The budget of lost disks was derived from the product's own rule, and refused exactly the combinations that the rule got wrong. No directory came back. | The only limit is one intact replica of each file. |
| Table changes returned before owners enforced them | Dropped tables had unique names and one writer, the administrator. No table was altered. | Clients use tables that are dropped, created again and altered. |
| One machine's clock deleted or kept cells | No table had a time to live, and keys lasted 24 hours against jumps of one minute. Coordinators had their own machines. Clocks were corrected before the liveness check. | Lifetimes from 3 s, errors of years, shared machines, and a wrong clock as a lasting fault. |
| A healthy status with missing replicas | Nothing read the status. | An operator compares it with the disks. |
| `flush` lost another thread's failure | Simulated clients have one thread, and never call `flush`. | Still outside; the client's own tests use threads. |
| A different mutation with a used key was reported as saved | A replay always repeated its mutation, and a row had one kind of write. | Rows mix all kinds, and keys are also reused with other mutations. |
| File formats, the HBase adapter, command defaults, a leak through a cursor | The simulation ends at the client's core, and its clients are honest. | Still outside. |
| Wide rows and redirects stalled event loops | Steps took no time. | See below. |

The common cause is that the generator was written from the design, so it shared the design's assumptions. The deliberate bugs did not
expose that, because each removed a mechanism that existed.

The widened generator was first run on the unfixed product. 126 of 400 seeds failed, with all fault types; a seed can count twice:

| Violation | Seeds | Violation | Seeds |
|---|---|---|---|
| Table change not enforced | 82 | Late expiry | 8 |
| Foreign client or directory took part | 32 | Expired cell returned | 6 |
| Row that was never written | 24 | Early expiry | 2 |
| Lost write | 18 | No recovery | 2 |

Most of the 82 were increments that ended as `UNKNOWN` after a re-creation. The reuse of keys was added later, and failed 14 of 20 seeds.

With the faults put back into the fixed product:

| Bug | Only fault | Seeds with the expected violation |
|---|---|---|
| `NO_CLUSTER_CHECK` | `FOREIGN_DISK` | 35 of 40 |
| `MISSING_REPLICA_IS_EVIDENCE` | `MIXED_DISK_FAULTS` | 20 of 60 |
| `TABLE_CHANGE_NOT_AWAITED` | `COORDINATORS_UNREACHABLE` | 12 of 40 |
| `CLOCK_VOTE_AMONG_RESPONDERS` | `WRONG_CLOCK` | 4 of 60, and 16 applied a key twice |
| `LOCAL_CLOCK_TIMESTAMPS` | `WRONG_CLOCK` | 4 of 40 |
| `MISSING_REPLICAS_NOT_REPORTED` | `EMPTY_DISK` | 14 of 20 |

Later defenses hid some bugs from the random seeds. With each bug's own faults, and seeds 1 to 25:

| Bug | Result | Now |
|---|---|---|
| `NO_LOG_SYNC` | No lost write. All 25 kept a range closed, because recovery detects missing groups. | That violation counts too. |
| `FLUSHED_RECORDS_REPLAYED` | All passed. A replay skips what a session has applied, so only an expired session shows the bug. | Scenario |
| `RELEASE_WITHOUT_FLUSH` | No lost write; 2 were not linearizable. | Scenario |
| `CLOCK_VOTE_AMONG_RESPONDERS` | No early expiry; 4 did not recover. | Scenario |
| `CLOCK_VOTE_BY_NAME`, `STORE_FREED_DURING_LOAD` | Seeds 9 and 19. At a later commit they ran minutes longer than any other bug. | Scenarios |

After the fixes of the first table, the wider seeds and the scenarios on several seeds found six more faults:

| Found by | Fault | Fix |
|---|---|---|
| About 1 of 1,000 seeds | After `createTable` had returned, another client's get failed with `TABLE_NOT_FOUND`. It had asked an evicted server with an old map. | Only an unfenced server can state that a table is absent. |
| 1 of the first 500 seeds | With little memory, an idle server admitted one 1 ms read every 60 ms, because it refused the others with a retry hint. A burst of 25 never finished in 1.2 s. | A read waits for memory. |
| 1 of the first 2,200 seeds with only disk, clock and pause faults | After a table was dropped, an idle server kept its log segments, because it released them only after a commit. One had a corrupt replica, so `waitUntilReplicated` never returned. | Each tick releases the log. |
| The 43rd seed after a change of the coordinator | Fencing a log without segments deleted its record inside a loop over all logs, and the coordinator aborted. | The loop runs over a copy. |
| 1 of about 35,000 seeds | A reader with a delivery timeout of 1 s never left a paused owner. Its reads timed out before they counted as late, and all at once, so the server had no work when its health was checked. | A read that gets no answer watches the map. |
| The third seed of a scenario | The timeout for opening a range equaled the length of one failed attempt, so heartbeat jitter decided whether the range moved 5 s later. | The timeout is 4 s. |

What went wrong on the way:

- The clock vote first gave 0 of 40. One wrong machine was cut off, but two correct coordinators still outvoted it, and expiry follows a jump slowly
  within a term. The fault now moves several clocks, cuts all of them off, and may end the term.
- The first check of re-creation forbade every `TABLE_NOT_FOUND` after the creation had returned. That was wrong for a write whose attempt at a cut-off
  former owner is unanswered: its client cannot know that the drop came first. Such a write may now be `UNKNOWN` during faults, and a
  re-creation in the healed cluster must still save it. That check needs a new client: in 1 of 2,000 seeds, an old one still had a connection
  from before a power loss. In 1 of 30,000, the owner was evicted between the drop and the write, which also makes `UNKNOWN` right.
- Any `AssertionError` used to count as the detection of a bug. Requiring a kind showed that no run checksum and replaying flushed records cause
  unreadable ranges, not wrong answers, and that a missing file ID floor trips the coordinator's own check first.

## Steps that take time

| Option | Outcome |
|---|---|
| Measure each step's CPU time | Rejected: no seed would replay. |
| Calls in the product that declare their cost | Rejected: an author declares only the costs that they know of, and production pays for the calls. |
| Count calls, backward jumps and array copies in rewritten bytecode | Chosen. Libraries are not counted, but their callbacks are. 5 ns for each unit is an estimate, not a calibration. |

Code whose results are deterministic can still do different work. Recording every call of two executions found three causes: `EnumMap`
calls `values()` once per JVM, hash collisions depended on identity hash codes, and a weak reference was sometimes cleared. A fourth
made `--trace` change a seed, because only an enabled logger calls `toString`. Those methods are now excluded, and weak references are kept.

| Scenario, in virtual time | Unfixed product |
|---|---|
| 28,800 increments of a row with 1,440 counters | One step of 6.1 s; 219 ms once an increment no longer copied the row |
| 10,000 increments of new columns | One step of 6.7 s; then 87 ms |
| A burst to 4,000 ranges, after two of five servers lost theirs | 541 and 899 ms in two seeds, against 7 and 8 ms with the new client |

The first version of the last scenario restarted the whole cluster under load, and passed on the old client.
A limit on single steps would not have caught the later version either: the quadratic work was spread over steps of at most 1.3 ms. So these
scenarios also bound latency.

## 50,000 seeds

Seeds 1,000,001 to 1,050,000 passed at commit `ab09649`, in 15 minutes on 32 cores. They saved 71 million writes through 110,000 evictions.

## Fleet figures

The three sizes of [the fleet simulation](#what-grows-with-the-fleet) took 1, 4 and 20 minutes.
All figures are **simulated**, from one seed at commit `07e0e70`. Processing takes no time and links have no bandwidth limit, so latencies show
only the linger, timeouts and round trips. Traffic is sent plus received without handshakes, and a mean unless stated. Steady load and a
failure are each measured over 5 s of load. A client's table has 2,000, 20,000 and 10,000 ranges.

| Servers | 30 | 300 | 1,000 |
|---|---|---|---|
| Table creation: MiB at the active coordinator | 5 | 31 | 81 |
| Table creation: MiB per server; at the busiest | 0.2; 0.2 | 2.9; 25 | 10; 127 |
| Client start: KiB per client | 49 | 530 | 332 |
| Steady load: frames per client; KiB | 20; 1.4 | 20; 1.4 | 20; 1.4 |
| Steady load: frames per server; KiB | 1,276; 99 | 1,298; 100 | 1,271; 98 |
| Steady load: frames at the active coordinator | 1,296 | 13,142 | 44,117 |
| Kill: frames per client; KiB | 25; 3.4 | 26; 3.5 | 26; 2.1 |
| Kill: frames per server; KiB | 1,528; 250 | 1,367; 143 | 1,323; 115 |
| Kill: most location requests of a client | 1 | 1 | 1 |
| Kill: busiest server's share of them | 6.0% | 0.6% | 0.2% |
| Kill: slowest affected row, ms | 193 | 194 | 195 |
| The server's ranges move back, in 29 s: most location requests of a client | 3 | 4 | 3 |
| Active coordinator killed: slowest row, ms | 174 | 174 | 174 |
| Power loss: most location requests of a client | 2 | 2 | 2 |
| Power loss: slowest affected row; slowest other row, ms | 1,627; 202 | 1,527; 204 | 1,446; 205 |
| Server 500 ms late: has no range within, s | 26 | 32 | 32 |
| Server 500 ms late: most location requests of a client | 10 | 12 | 12 |
| Server 500 ms late: slowest other row, ms | 558 | 615 | 613 |
| Rack of 10% lost: frames per client; KiB | 32; 6.5 | 33; 43 | 32; 25 |
| Rack of 10% lost: most location requests of a client | 4 | 7 | 7 |
| Rack of 10% lost: slowest affected row; slowest other row, ms | 2,361; 247 | 2,441; 325 | 2,413; 267 |
| Cluster restart: MiB at the active coordinator | 11 | 43 | 157 |
| Cluster restart: MiB per server; at the busiest | 3.9; 8.7 | 8.5; 109 | 16; 497 |

The simulation replaces ZooKeeper. Real coordinators were loaded with the metadata and update rate of both fleets
([method and figures](../coordinator/coordinator-scale.md)). After a SIGKILL of the active one, commits resumed within 3.2 s at 300
servers and 8.0 s at 1,000.

## What a seed covers, at commit c903d366

Each seed has these steps:

1. Start 3 coordinators, 5 to 13 servers and 4 to 9 clients. Sizes and timeouts are random and small, so that flushes, compactions,
   splits and expiry occur within seconds.
2. Issue about 2,500 requests. Meanwhile inject 1 to 40 overlapping faults, change tables, and move, split, flush, drain, decommission and add servers.
   In three of ten seeds the load pauses until ranges merge; faults then hit the merging servers, and the load resumes during a merge.
3. Heal all faults, and declare lost the replicas that are. Every server must rejoin and every range must open within 30 s.
   Each client must complete a burst of requests.
4. In some seeds: break one server, delete the shards of three, cut all power, wait for repair and garbage collection, or let outcomes expire.
5. Resolve the unknown writes, read every table, and check the history. A default client reads a row that has too many pages for a shorter timeout.

| Target | Faults |
|---|---|
| Server | Kill, power loss, pause, a slow CPU, permanent loss; two at once or all; inside a disk task or a range transition |
| Disk | Empty, old, bit flips, lost shards, I/O errors, full, slow, unmounted, another cluster's |
| Coordinator | Crash of one or all, pause, an unnoticed loss of the term, commits that are slow or have an unknown result |
| Network | Isolation of a server or rack, full and one-way partitions, resets, lost and late frames, delayed fences and log reads |
| Client | Crash, also with requests that arrive later; close; pause; a client of an earlier cluster on the same addresses |
| Clock | Errors of up to 10 years on clients and a minority of the machines; up to 1 minute ahead or 20 minutes behind on any |

Faults combine freely within the [fault model](../../../docs/reference/guarantees.md), so a request may fail, but no answer may be wrong and nothing may stay unavailable.

Beside the [history checker's workload](../../../docs/reference/guarantees.md), each of these runs in half of the seeds:

| Workload | Table | Checked |
|---|---|---|
| `OverflowWorkload` | A counter whose increments overflow or not depending on their order | A retry repeats the first answer |
| `MixedRowWorkload` | Every kind of mutation on the same cells, also with timestamps and conditions; up to 500 columns and 100 KiB in a mutation | A search finds one order that explains every result, including rejections |
| `SelectionWorkload` | Rows that are written once; gets, batched gets and scans in both directions with random `ReadOptions` | A read returns exactly the selected cells of each row that was saved or seen before |
| `SnapshotWorkload` | Two tables with a row for each write; snapshots are restored at the end | Each snapshot is a consistent cut, and a replay counts each write once |
| `RecreationWorkload` | Dropped and created again under load | Once a change has returned, no request acts on the old table or misses the new one |
| `ExpiryWorkload` | Time to live and key retention are altered between 3 s and 30 days; keys are replayed | Nothing expires over 2.5 s early or, after healing, over 5 s late; nothing expired returns |

| Also checked | When |
|---|---|
| No node aborts or throws; no step exceeds the servers' time slice by 2 ms at normal CPU speed, even in a burst of 3,000 puts | Always |
| Ranges cover their table without overlap; a merged range shares no run; an owner changes only with a higher epoch; a closed log never changes; a range's data log exists; each file has three servers, in two racks unless all others were evicted | At each metadata commit |
| No referenced file is deleted, and no deleted file becomes referenced | At each deletion and commit |
| No request of another cluster's client succeeds, and another cluster's directory keeps its replicas | During those faults |
| `status` is not healthy, and `waitUntilReplicated` does not return, while a running server lacks a needed replica or a file lacks an available rack | About once a second |
| Every file regains its replicas and racks; all garbage is deleted; no buffer or open file leaks | In step 4 |

## Two checks that were loosened, and restored

Commit `9b8019cc` let a workload's last burst repeat only its failed calls, and `0b291d52` excused an unanswered write to a recreated table after any move of its row.
With both, seeds 7,000,001 to 7,050,000 passed at `14c35023`. **That was a mistake:** neither replacement was as strict, and the first hid two failures.
Commit `62e4a918` restores both checks. Of seeds 7,000,001 to 7,024,000, **two fail** there with `NO_RECOVERY`, and the next 26,000 were stopped after 6,000 had passed.

| Seed | `PurgeWorkload` replays | Delivery timeout | Progress | Client's requests |
|---|---|---|---|---|
| 7009343 | 64 keyed appends | 1.2 s | 4 rows in 220 ms | 2,806 bytes, four in flight |
| 7016746 | 83 keyed appends | 1.6 s | 1 row in 50 ms on each of two servers | 335 bytes, two in flight |

Neither reported a loss or a wrong answer. The burst progresses steadily, but its last rows time out in every attempt; those that we inspected had never been sent.
The cause is not established. Small requests may explain the second seed, but not the first; we guess that cold loads of idempotency keys limit it.

The second check may fail on a correct outcome, if a stale route leads to a half-open connection after a move. One of 50,000 earlier seeds did. A strict replacement must excuse
only that case. The other part of `0b291d52` stays: a pause also extends the outcome deadlines of the process's closing clients, which cannot run either.

## What grows with the fleet

| Servers | Options | `ROWSHARD_JAVA_OPTIONS` |
|---|---|---|
| 30 | `--servers 30 --ranges 6000 --clients 400` | `-Xmx8g` |
| 300 | None: 60,000 ranges and 4,000 clients | `-Xmx8g -Xmn1g` |
| 1,000 | `--servers 1000 --ranges 200000 --tables 20 --clients 13000` | `-Xmx31g -Xmn3g` |

The write path and a client's cost of one failure do not grow with the fleet. These do:

- The active coordinator receives four heartbeats a second from each server.
- Every server receives every route, and after a creation or restart a few servers [supply many others](../../../docs/internals/coordinator.md).
- A starting client fetches every route of its tables, and a tenth of them after the loss of a tenth of the servers.

## Rules and figures of release 0.3.0

| Simulated part | Behavior |
|---|---|
| Network | As TCP: frames keep their order, any suffix can be lost, and a partition holds frames until it heals. Half of the seeds also use datagrams, which are lost, duplicated, reordered and up to 10 minutes late. |
| Disk | A power loss keeps a random subset of the unsynced sectors and directory changes. |
| CPU | A step takes 5 ns for each call and loop iteration, counted by rewritten bytecode. |
| Background tasks | They finish in any order, but never run concurrently. |

Data races, bandwidth, garbage collection, ZooKeeper, TLS, Netty and the file system are not simulated. `RandomFaultTest` covers real ZooKeeper members with
old, empty and damaged directories. Run about ten of its seeds in each JVM, with `-Densemble.firstSeed=100 -Densemble.seedCount=10`.
