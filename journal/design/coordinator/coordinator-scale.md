# The coordinator at 300 and 1,000 servers

## Problem

Each server commits about 6 manifests a second and sends 4 heartbeats, and one process handles all of them. At 1,000 servers
that is 6,000 manifests a second over 200,000 ranges. With 6 servers the opposite matters: the coordinators' idle CPU counts
against rows per CPU second.

## Method

`FleetLoad`, in the module's tests, runs model servers that speak the control protocol and store no row, against three real
coordinator processes on loopback. Each range has 6 runs. The machine had 32 cores and was shared, with a load average of 35
to 70, and all model servers ran on 4 threads. CPU figures are meaningful; wall times are upper bounds from single runs.

| | 300 servers, 60,000 ranges | 1,000 servers, 200,000 ranges |
|---|---|---|
| Compiler | C1 only | C1 and C2 |
| CPU of the active; of each standby | 0.48; 0.09 cores | 0.72 to 0.88; 0.12 cores |
| Resident memory of the active; of a standby | 0.8; 0.35 GB | 1.2 to 1.4; 0.7 to 0.9 GB |
| Steady commit latency, p50; p99 | 20 to 25; 42 to 116 ms | 21 to 26; 59 to 148 ms |
| Creating the table, until all ranges are open | 6.8 and 7.4 s | 41 and 76 s |
| SIGKILL of the active, until its successor has loaded | 3.1 s | 5.2 and 5.9 s |
| Longest commit in that failover | 4.7 s (6.7 s after SIGSTOP) | 12.6 and 13.5 s |
| One server stops, until its ranges are open | 0.25 and 0.27 s | 0.5 and 0.8 s |
| A tenth of the servers stop | 1.5 and 2.1 s | 7.1 and 8.6 s |

No failover caused an eviction. At 1,000 servers the generator must decode 200 million routes during the creation, and in the
slower run it fell silent for long enough that two model servers were evicted.

## A second series, and where a failover's time goes

The same load after the map moved into arrays, at a load average of 14, with the coordinators at the lowest priority:

| | 300 servers, C1 only, two runs | 1,000 servers, C1 and C2, one run |
|---|---|---|
| CPU of the active; of each standby | 0.43; 0.08 to 0.11 cores | 0.72; 0.14 cores |
| Resident memory of the active; of a standby | 0.8; 0.35 GB | 1.4; 0.7 GB |
| Steady commit latency, p50; p99 | 15 to 17; 27 to 41 ms | 18 to 20; 43 to 67 ms |
| Creating the table | 6.3 and 5.6 s | 34 s |
| SIGKILL of the active, until its successor has loaded | 2.5 s; 3.1 s under a profiler | 4.5 s |
| Longest commit in that failover | 3.2 s; 4.3 s under a profiler | 8.0 s |
| One server stops, until its ranges are open | 0.20 and 0.14 s | 0.29 s |
| A tenth of the servers stop | 1.3 s | 3.0 s |

No failover caused an eviction. Model servers do not serve the map to each other, so the coordinator sent every copy itself.

Of the 2.5 s, noticing the closed connection took 0.1 s, the election 0.45 s, the new leader's snapshot and synchronization 0.3 s,
opening a session and reading the database 0.2 s, and building the indexes 1.4 s. The last is cold code with no dominant part: the
map takes 31% of it, decoding 23%, and file references 13%. On 300 real machines it was 1.3 s of about 6 s; that run's logs do not
explain the rest. A standby that kept its indexes current would save it, at the cost of a second path for every change of metadata.
That was not built, because writes and reads continue during a failover, and only a second failure has to wait for it.
[rack-loss.md](../failover/rack-loss.md) later shortened the failover in another way.

## What broke

At 1,000 servers the first run had a steady commit latency of 160 ms, 8 full collections, and took 44 s to reassign a tenth of
the servers. Two causes were fixed together, so their separate gains were not measured:

- ZooKeeper keeps its last 500 transactions in memory, and refuses a lower setting. Ours are hundreds of kilobytes. The
  field is now set to 8 directly.
- Batches above 512 KiB were staged and so written twice. That made them slower, so the next batch was larger and was staged
  too. The transaction limit is now 4 MiB, which is safe because one class configures every member and client.

Latency fell to 22 ms, and a standby's memory from 1.07 to 0.7 GB.

## Design choices

- **A change applies in memory at once, and responses wait for its batch.** There is no undo: any failure ends the term and
  the state is loaded again. Large batches are atomic too, so no command has to be resumable.
- **A range's record stays encoded in memory** and shares its bytes with ZooKeeper's database after a load. A term starts by
  reading that database directly, not through 200,000 requests.
- **Each page of the map is encoded once** for all servers, and at most 32 MiB of pages are in transit
  ([map-distribution.md](map-distribution.md) has the rest). The first limit was
  8 pages at a time, which needs 38 round trips to tell 300 servers about a lost rack.

## The compiler

With 6 model servers, alternating three runs each, 10 to 30 s into the steady phase:

| | All three coordinators, percent of one core |
|---|---|
| C1 and C2 | 13.0, 14.3, 17.0 |
| C1 only | 9.4, 8.6, 8.7 |

Code that runs a few times a second takes minutes to reach C2, and its compilation was the busiest thread. C1 alone is
therefore the default. It costs 1.24 cores on the active at 1,000 servers, so such a cluster should set
`-XX:TieredStopAtLevel=4`.

## The event loop with 12 heartbeats a second

`FleetLoad` ran with day-30 manifests on 32 shared cores at a load average of about 100, once for each column. A longer `silence-timeout`
(3 s, and 10 s at 1,000 servers) kept starved model servers from being evicted. Shares are async-profiler's samples of the loop's thread.

| | 300 servers, C1, before | After | After, `streams` | 1,000 servers, C2, before | After |
|---|---|---|---|---|---|
| The loop, cores | 0.45 | 0.45 | 0.56 | 0.54 | 0.55 |
| Kept up with the commits | Until the failover | Yes | Yes | No | No |
| Commits | 42% | 43% | 49% | 27% | 38% |
| Heartbeats | 26% | 26% | | 33% | 26% |
| Of the total, counting the live servers | 6.7% | 0 | | 13.1% | 0 |
| Sorting the clock readings | 3.4% | 1.0% | | 3.5% | 1.1% |
| Largest snapshot, MB | | 137 | 201 | | |
| SIGKILL until the successor is active, s | 2.6 | 1.6 | 1.6 | | |
| Longest commit in that failover, s | Over 4 | 2.2 | 2.3 | | |

We expected the assignment tags and the balancer to grow fastest. Tags took 1.1% at 1,000 servers, because the map seldom changes in the steady phase,
the balancer 4.6% and the health policy 2.8%. The one quadratic cost was elsewhere: each heartbeat counted all live servers for the mean stored size.
`Metadata` now keeps that count, a log caches the hash of its assignments until it changes, and a clock vote sorts its readings once.
At 300 servers the gain is below the noise between single runs, and the failover's difference is not from these changes.

**The target of half a core at 1,000 servers is missed.** Those runs had only 60,000 ranges, and the loop got about 0.55 core from the loaded machine and fell
behind, so its demand is higher and was not measured. With 200,000 ranges, the table's creation did not finish in 120 s, and 63 evictions were logged for the
unconfirmed change; model servers do not pass the map to each other. What remains is linear in the number of servers:

- The `send` system call takes 21% of the loop, mostly one for each heartbeat. On loopback it includes the receiver's TCP stack.
- Decoding file lists takes 22%. A commit passes over its range's old or new list nine times, where two would do.

## 200,000 ranges of day 30

`benchmark/probes/coordinator-load` runs `FleetLoad` and three coordinators with C2. The model changed in three ways, so these figures do not compare with those above:

- Its servers sent 12 heartbeats a second at any size. A real one sends 4 at 1,000 servers, and so does the model now.
- They follow referrals to peers, without copying the map. The creation then takes 37 to 49 s.
- They share 8 threads, in the second run. With 1,000 threads, the generator overloaded the machine.

| One run each, 32 shared cores | Before, load average 125, `memory=3GiB` | After, load average 60, `memory=4GiB` |
|---|---|---|
| The loop, cores | 0.60 | 0.42 |
| Commits a second, of 1,000 offered | 50 to 330 | 840 to 1,090 |
| Their median latency | 3 to 14 s | 35 to 420 ms |
| `send`, share of the loop | 31% | 11% |
| SIGKILL until a successor is active | 6.4 s | **5.5 s** |

The conditions differ, so the runs show no change's own gain. The changes follow the first run's profile:

- **A commit passes over its lists of files three times instead of nine.** Validation and application share one `ManifestChange`, and the file index counts each range's runs. Standbys keep that index,
  so a new term decodes no list.
- **Moves are broadcast at most 4,000 times a second in all.** Each batch with a move had answered all 1,000 watches, and the responses after commits took 22% of the loop.
  Changes of servers, tables and settings still go out at once, so no failover waits. Nor does a server whose own ranges change.
- **A balancing pass ends at the first source without a target.** It had copied the list of targets for every server, which was 3.8% of the second run. This came after that run.

In the second run, commits took 45% of the loop, the tick 19% and heartbeats 15%.

**The failover's target of 2 s is missed.** In a profiled failover, each survivor spent about 0.4 CPU seconds verifying its database, 0.7 to 0.8 comparing all entries with its index, 0.5 to 0.7 listing them,
and 1.0 to 1.3 building `Metadata`, beside 1.2 to 1.4 of garbage collection. Each step visits all 200,000 records. Only a standby that applies each transaction to a complete `Metadata` would avoid them, and that was not built.

Commits then waited up to 19 s, and one server's failover in that state took 70 s until no range was unavailable. Each flush rewrites its range's whole record, so the steady state is 6,000 records a second,
and the store committed little more than that on this machine. The model makes it worse than real servers would: it does not limit a commit to 256 KiB, and repeats it to the standbys every 50 ms.
Storing a manifest's changes instead of the whole record would give the headroom, and needs a new format.

`bin/rowshard-simulate fleet --servers 1000 --ranges 30000 --clients 2000` fits in a heap of 10 GB. After a rack's loss, its affected rows waited at most 1.6 s, and others 255 ms.
That run was stopped after this phase. With 200,000 ranges and 20,000 clients the simulation needs about 31 GB, and was not run.

## A standby that keeps all metadata current

The earlier figure of 0.42 cores was checked against the real server. Its heartbeat rate is right, and referrals do not occur in the steady phase. But the model understated the load in two ways:

- Its logs had one constant segment. A real log commits a manifest of dozens of segments and commit marks each second, and the model now does too.
- Its steady phase began after a fixed time. On a busy machine the loop then still worked on the fill, and got only the scheduler's share of a core: at 300 servers it showed 0.28 cores while commits waited for 30 s.
  The phase now waits for the fill. **A figure for the loop is valid only beside a full rate of commits.**

Model servers still send no load reports, and on 300 machines the real loop used 0.57 cores, much of it for their network.

| Step of a failover | CPU seconds before, on the shared machine | Change |
|---|---|---|
| Verification at the election's start | 0.5 | None |
| Building `Metadata`, and again if any record had changed | 1.3 | A standby applies the changed records once a second |
| Verification at the term's start | 0.4 | It hashes only the arrays that the first one did not |

The objection to a current standby had been a second path for every change. `RecordLoader` avoids it: a full load is the update from no records. Its reads take no lock, so they mix versions, and the replay of a leader's fuzzy snapshot even makes
entries regress. Each record therefore counts by itself. A reference to a missing record, or any change of a table, discards the `Metadata`, and the next refresh builds it again. Only routes can interfere with each other, so a term checks their count.
A lock around each read was rejected, because it does not exclude the fuzzy snapshot. A standby now needs as much heap as the active coordinator, which its `memory` always had to allow.

A commit of a log also processes only the segments that differ. One run of `benchmark/probes/coordinator-load --rounds 3` at `26298ae7`, on 32 idle cores:

| Round | 1 | 2 | 3 |
|---|---|---|---|
| SIGKILL until a successor is active, s (target 2) | 1.60 | 1.50 | 1.52 |
| Of that, loading `Metadata`, s | 0.15 | 0.20 | 0.17 |
| Longest commit in that failover, s | 3.4 | 3.1 | 4.3 |
| The loop before it, cores (target 0.5) | 0.47 | **0.51** | **0.54** |

Outside the failovers all 1,000 commits a second were served, with a median of 27 to 109 ms. No running server was evicted. One server's ranges reopened in 1.0 s, and those of 100 servers in 9.7 s.
The earlier code was not run on that machine, so the fall from 5.5 s includes the machine's part, and no change's own gain was measured.

**The loop is at its target, not below it.** In a profile of 300 servers, comparing and validating file lists took 27% of it, heartbeats 14%, the tick 10% and the reflective search for unknown fields 7%.
A commit that carried a manifest's changes instead of the whole manifest would remove most of the first, and needs a new format.

The simulation of 1,000 servers, 200,000 ranges and 20,000 clients in three tables exhausted a heap of 31 GB before its first fault, because each client holds 67,000 routes.
