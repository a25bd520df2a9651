# Standby clusters

## Problem

Losing a site loses everything since the last backup. A second cluster must follow a table closely enough that workers can replay a few seconds, and bill each event once.
[Replication](../../../docs/internals/replication.md) describes the result. The rejected options below were argued, not built.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Who moves the data | Each server of the standby pulls for its own ranges. Scale and failover come with the ranges. | A separate process with the client's reader. It needs its own failover, partitioning and a cursor that commits with the data. |
| The copy | The primary returns a span's changes and its next entries at the same position, so one cursor covers both. | Shipping runs, with position bounds in every run summary and rules for dropped tombstones. It would resend only newer runs after an outage, but changes the run format and compaction. |
| | | The public full copy. It has no idempotency keys, delete markers or expiry timestamps, and holds a whole row in memory. |
| Where the cursor is | In each redo record, and in the manifest at a flush | An approximate cursor with idempotent application. A repeated suffix is not idempotent, and a row would go back while its keys do not. |
| The log record | An ordinary record of a private session | A new kind of record, which every path of the recovery would have to know |
| Expiry | The primary's cutoff in each response, which is not stored. Reads show expired cells during an outage. | The standby's own clock for reads, as in release 0.3.0. [Cells vanished and returned](../../bugs/standby/cell-vanishes-and-returns.md). |
| Role changes | Each coordinator only reads its peer, and derives its next role with a pure function. | Commands between the clusters, or a command line that drives both. Each needs its own rules for lost and delayed messages. |
| A restarted primary | It takes writes at once, and is fenced at its first contact. | Refusing writes until the standby answers. The loss of the standby's site would then stop the primary at its next restart. |
| `waitUntilStandbyApplied` | Positions, through any server, which shares one call to the coordinator among its writers | The watermark, which depends on clocks |

The cost of the chosen copy is that an outage beyond the retention copies whole ranges again, during which the table cannot be promoted.

## Measurements

`benchmark/probes/run standby`, beside `streams` with `STREAMS=none`: three servers each, 20,000 rows/s, 30 s after a warm-up of 30 s. The machine had 32 cores and a load average of 80 to 100. Its kernel has no
`netem`, so **the link had no delay**.

| Figure | Target | Runs |
|---|---|---|
| Age of the committed watermark, which bounds the lag from above, p99 | 2 s | 1,533, 1,598 and 1,534 ms |
| The primary's CPU per row, over that without a stream | 10% | **18, 20 and 23%** |
| `promote --force`, including the start of the command's JVM | 10 s | 1.9, 1.8 and 2.8 s |

A stream with one reader cost 11 to 18% [by itself](change-streams.md#measurements), so the change files probably stand in the way of the CPU target. The standby's share was not profiled.

## What the checks found

- A state page ended when its *input* reached a limit, and a cell counts as input before it is written. A cell of 10 MB therefore ended every page before itself. Only the test on real processes had such a cell.
- A standby with a small log refused pages during each flush, and asked again only at its next tick. It fell behind the retention, copied again, and never finished (one seed in 400). A page now waits for the flush, and a refusal is polled after 20 ms.
- `StandbySimulationTest` finds six injected bugs. One, a cursor that later flushes omit from the manifest, took 89 s of seeds and was left out of CI until it had a known seed.
- The first failing seed was the checker's: it took a row's least expected state after the read, and so from a later read.
- From reading the code: a standby that was created after the primary had accepted a loss lacked its bound on lost idempotency keys, so a replay after a promotion could have counted twice.

## An independent test

On real processes, 250,000 keyed increments and appends stayed exact through ten switchovers with kills, and two losses of the primary. All 2,068 lost writes were inside the printed window. Scenarios found these:

- A switchover compared only positions. A standby that had followed a rolled-back primary was "beyond" the end position, and was promoted without the primary's new writes. The primary now confirms the position's term, for one more round of reports.
- Watermarks never fell, so after a correction of the primary's clocks the loss window began in the future.
- A purge of the standby recorded cutoffs by its own clock and options, which removed cells that were live on the primary. A purge also reported success if its table had become a standby meanwhile.
- Tables took the memory for responses in the order of their IDs at each tick, so later tables never advanced: the ninth in a simulation, and 6 of 20 on real processes. They now queue for it.
- `switchover` against the primary's own cluster printed "no write was lost".

## The loss window under wrong clocks

Limiting the stored watermark to the primary's present time was not enough. A range that stalled under fast clocks kept a watermark in the future, so after their correction the stored one followed the present, past the lost writes.
A switchover to a cluster with fast clocks did the same through the handover. `StandbyScenarioTest` reproduces both, with windows that began 30 s to 10 minutes late.

| Option | Outcome |
|---|---|
| Take the earlier of the primary's time at the sample and the standby's time at the request | Chosen. Each watermark is right when it is made, so nothing must be revoked. It costs half a round trip of reported lag. Slow clocks make the window begin early, which is safe. |
| Map positions to times in the coordinator | Not built. A tick lasts a second, which would add that much to the lag. |
| Subtract each step back from the stored watermarks | Not built. A step during a restart cannot be told from a shorter outage. For the same reason, fast clocks in both clusters at once cannot be decided. |

The lag was the primary's time less the watermark, so on the standby it included the offset between the clusters. Both sides now subtract that offset.

A stream reader had the same flaw: it kept each span's highest watermark, which stayed ten minutes ahead after a correction. It is in memory, so it recomputes a span's watermark from the monotonic time of its request and the last response's time.

## The size of a request

In seed 910044 a copy never finished. The guess was that one request at a time for each of the primary's servers is too little. A trace showed something else: each request reserved 32 KiB of a pool that held only one,
for a round trip of 120 ms, and the responses had at most 9 KB. Two nearly idle servers thus took two of every three round trips from the one with a backlog, whose page was never complete, and so never had state.
The same would hold in a large cluster, where the equal share is small.

A request now reserves twice what its server's last response used, and at least a quarter of the equal share. With only that change to its traffic, the seed passes. Pipelining was not built, because a span's next request needs the position of its last page.

The same field bounds large cells. The primary withholds a page that exceeds the request's limit by over 256 KiB, and reports its size, which costs one more read and round trip. `StateScan` takes a large cell's memory from the pool of single-page reads.
The merges' pool would have been the natural one for background work, but a paced merge holds it for minutes, and all spans of the response would wait.

## Verification

| Option | Outcome |
|---|---|
| A pull also fetches the primary's entries, as for a copy, and the standby compares them once it has applied the changes | Chosen. Both sides are at one position without a pause, the primary needs no new code, and a difference names its row. It sends the whole table. |
| Digests of pages | Not built. It would save the link, but both sides must first agree on the cutoff and the page's end, and a difference needs a second protocol to find its row. |
| A client scans both clusters | Not built. A busy row never settles, and a scan has no idempotency keys. |

Each side's purge hashes the keys of the rows that it finds absent, at its own time. So a key that the standby lacks is looked up as a hash, and keys that only the standby has, or that the primary has hashed, are not checked.

On real processes at 4,000 rows/s, a standby was killed for 80 s with a retention of 10 s. All 90 ranges copied again by themselves. The largest table, 2.2 million cells, was current 7 s after the cluster's start had returned, and its verification took 11 s.
The primary kept its rate without an error, at a p99 of 11 to 55 ms in sampled seconds of that period, and of 2 to 127 ms in the others.

## Rejoining, and the Kafka sink

`rejoin` is the client's sequence of a snapshot, a drop and a creation, so it copies everything. It first waits until every server enforces the fence, which the three manual commands did not. An incremental one was not built:
it must also delete the former primary's unreplicated idempotency keys, which a copy never does.

With `await.standby`, the sink waits on a second thread and commits the previous round's offsets. Waiting inside `preCommit` would stop consumption for two seconds in each round, and for the delivery timeout during an outage of the standby.

## An independent test of the promotion and the rejoin

**`waitUntilStandbyApplied` confirmed lost writes.** Each call looked the table up by name. After a promotion, a rejoin and a switchover back, that name is a primary again, without the writes of the loss window.
A client that had outlived all three then waited successfully, so a paused Kafka task, which repeats its failed wait at each commit, would have committed their offsets. `StandbyScenarioTest` reproduces the wait.
A client's waits now stay with the table ID that it knew at the first one. Remembering only the IDs of failed waits would have missed a process that was suspended between its flush and its wait.
The cost is that a client must reconnect to wait for a table that was dropped and created again.

Two local clusters then ran about 3,500 puts and keyed increments a second, with splits and purges, until all processes of the primary were killed. The replay began at the printed time.

| Clocks that were 10 minutes ahead | Events | Lost rows | First loss after the window's start | Wrong counters of 500 |
|---|---|---|---|---|
| None | 256,360 | 596 | 56 ms | 0 |
| The primary's | 103,100 | 640 | 57 ms | 0 |
| The standby's | 112,680 | 372 | 9 ms | 0 |
| Both, which is the stated limit | 100,920 | 688 | -600 s | 371 |

The command's own machine could correct the last case while the standby's clocks are still ahead, as a third clock. That is not built, and would not help after their correction.
With a standby that was patched to skip some rows, `verify` named those rows under load. It found no difference otherwise, also while cells of up to 10 MiB expired.

## Where the primary's CPU goes

This is async-profiler on one of three servers, for 45 s at 20,000 rows/s with a standby, at a load average near 100. Without the JIT compiler, it has 18,500 samples.

| Work | Samples | Of the rest |
|---|---|---|
| Uploading and storing change files, taken as half of all uploads, since they match the runs in count and bytes | 1,180 | 7.3% |
| Encoding them, three quarters of it LZ4 | 562 | 3.5% |
| Serving the standby, without the socket's writes | 566 | 3.5% |
| The journal | 83 | 0.5% |

A third of the serving was the growth of each page's array. Allocating it once lowered the serving from 3.1 to 2.2% of all samples, in one profile each. **The target of 10% is still missed**, because the second copy alone costs about 11%.
Only a change of the format removes that: [retaining the flushed runs](change-streams.md#options), or one file for the journals of several ranges.

## Two sites on virtual machines

`benchmark/machines/run-standby` ran commit 4d946bec with three servers in each site, a round trip of 80 ms, and 20,000 rows/s. The hosts were shared, which shows in the writes' p99.

| Run | Standby | Lag p50, p99 (target: 2 s) | Rows per CPU second | Writes' p99 |
|---|---|---|---|---|
| 0, with cold JVMs | yes | 1,371, **2,941** ms | 13,605 | 20 ms |
| 1 | no | | 20,365 | 16 ms |
| 2 | yes | 1,498, **2,292** ms | 13,752 | 257 ms |
| 3 | no | | 14,250 | 81 ms |
| 4 | yes | 1,507, **4,126** ms | 11,133 | 369 ms |
| 5 | no | | 14,089 | 264 ms |
| 6 | yes | 1,389, 1,751 ms | 15,810 | 45 ms |

The pairs cost the primary **48, 28** and -11%, so the hosts' noise is as large as the effect. The two quiet warm runs, 1 and 6, give **29%**. They were not profiled. Change files and uncompressed pages add about as many bytes as the logs and runs send,
and the network is dearer there than on loopback.

The coordinator used to ask the owners for their progress at the end of one round, and read the answers 500 ms later in the next. It now asks 100 ms before the round. In one simultaneous pair on loopback at 1,500 rows/s,
the lag fell from 1,207 to 818 ms at p50, and from 1,536 to 1,109 ms at p99. The runs above precede that change.

## A simulation of expiry, streams and rollbacks

The simulation of release 0.3.0 had no time to live, consumer or rollback, and its cuts always affected coordinators and servers alike. Tests on real processes found five wrong answers in those gaps.

The check of expiry needs no clock and no model of the options: each append adds a new number, and a number that a read has hidden must not return. A consumer keeps, for each row, the set of write counts that explain its changes, because a delete or a repeated put makes one state ambiguous.
With the servers' code of release 0.3.0, 19 of the first 40 seeds fail: 8 in a stream, 7 in expiry and 4 after a rollback.

## What remains

- **Checks:** 5,000 seeds of `--standby`. The simulation accepts no loss before a merge, which only a scenario covers.
- **Scale:** nothing has run above seven servers. Each server of the standby holds the primary's routes as objects (`SourceRoutes`), and `StandbyProgress.summarize` visits all ranges at each tick of the coordinator, for the gauges. Run `FleetLoad` with a standby.
- **`promote --allow-incomplete`:** it should give the ranges that are being copied a `LossBound`, so that replays are refused there. `replication delete --force` does not.
- The gateway lacks `waitUntilStandbyApplied`, and `rowshard status` does not list replications.
- A drop is refused instead of mirrored, and the HBase adapter's write fences are not mirrored.

## Rules and figures of release 0.3.0

Each server of the standby pulls the changes of its own ranges. `TablePuller` cuts their *spans* at the bounds of the primary's ranges, and sends each of the primary's servers one `ReadChanges` twice a second, or at once while there is a backlog.
These pages include idempotency keys. A request reserves twice the memory that the last response used. The primary withholds a page with a large cell until a request has reserved enough for it.

`PageApplication` turns a page into redo records of format 6. Each has the primary's entries unchanged, and the cursor that they reach. A flush moves that cursor to `RangeManifest.source_cursor`, so data and cursor survive every failover, split and merge together.
An append whose base is not in the standby's memtable loads it first. A page in which nothing has happened is not logged.

A span that is being copied has a *copy point*, an entry key that passes its rows and then its idempotency keys. The primary answers with the changes up to its closed position, and with the next entries as of that same position.
The standby skips the changes beyond the copy point, and deletes its rows that the entries lack. So the first copy, a copy after the retention and a copy after the standby's loss are one mechanism.

A verification asks for the same entries as a copy. Once the changes that came with them are applied, both sides are at one position, and `StateComparison` compares them with the standby's own. The client keeps the points that it has reached.

A standby's reads hide expired cells by its own clock. Its merges remove them only by `Replication.retention_time_millis`, the primary's expiry time at a recent contact, because the primary may have prolonged the time to live since.

Each active coordinator reads the other's `ReplicationReport` twice a second, and derives its own next role from it (`RoleTransitions`). The only write between the clusters registers a new standby.
The standby's coordinator also mirrors the options, collects the committed progress of all ranges, and stores the lowest watermark. That falls only if the primary's time does.
A page's watermark is the earlier of the primary's time at its sample and the standby's time at its request, so fast clocks in one cluster cannot raise it.

`bin/rowshard-simulate --standby` runs two clusters with random settings, faults in both and in their link, and switchovers with a fault after each change of a role. Each row has one write in flight, so all its states are known.
Every read must return one of them, no older than the watermark. A seed ends with a switchover or with the loss of the primary, and then replays every keyed write, each of which must count once. Verifications during the faults, and one after the former primary has rejoined, must find no difference.
