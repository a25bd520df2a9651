# The promises of 0.3.0, checked on real processes

## Problem

Release 0.3.0 changes how a range opens and splits, how small writes travel, where replicas live, and in which order a server's event loop runs its work. It adds change streams, standbys, a gateway
and quotas. Each had its own tests. This check ran them together, with a recorder and checkers that are independent of the product's and are not in this repository.

## Method

Unmodified nodes ran in separate network namespaces on one shared machine with 32 cores. Clients with timeouts of 0.3 to 30 s sent every kind of request, while ranges moved and split, and
tables were altered, purged, re-created and restored. Each run ended with a kill or a power cut of all nodes. A search then looked for a valid order of each row's calls.

- **Streams.** Four consumers folded the changes, discarded batches, and resumed from serialized, split and merged cursors. Two alternated between Java and a gateway. A folded row counts as a read that lasts from the watermark
  until its delivery, so the same search checks S1 and S2.
- **Gateways.** Keyed increments and appends were retried through two gateways that were killed, paused and starved. All attempts count as one write.
- **Datagrams.** The firewall dropped 3% in each direction. Faults dropped 40% or all of them, or only TCP.
- **Splits, moves and quotas.** Bursts of increments went to new tables of one range, and files moved at any imbalance. One table had a permanent quota below its demand, and two had temporary ones.
- **Starvation** is a series of pauses of 5 to 250 ms. A power cut discards or tears the unsynced writes of a block device under ext4.

A seed selects the requests and faults, but does not fix the timing.

## Results at commit 38002e42

**No write was lost or doubled, and no answer was wrong. One of the eight histories failed the limit on late outcomes,** which is 500 ms after the timeout, without the recorder's own pauses.

| Seed | Faults | Writes | Load average at the end | Latest outcome | Result |
|---|---|---|---|---|---|
| 20270410 | TLS; kills, pauses, partitions, disk faults, wrong clocks | 144,079 | 70 | 526 ms | **Failed:** four outcomes were late at the clients' start |
| 20270411 | Starvation, second kills, partitions | 149,025 | 81 | 107 ms | Passed |
| 20270412 | 4 power cuts, three racks | 124,305 | 73 | 282 ms | Passed; `waitUntilReplicated` timed out 4 times |
| 20270413 | Upgrade from 0.2.0 with one server's rollback, under faults | 122,785 | 92 | 170 ms | Passed |
| 20270237 | Kills, pauses, partitions, disk faults; no streams, gateways or quotas | 137,482 | 43 | 43 ms | Passed |
| 20270416 | 10 power cuts, three racks | 103,589 | 80 | 163 ms | Passed; one such timeout |
| 20270424 | 5 power cuts around backups and a purge, three racks | 124,739 | 123 | 71 ms | Passed; two such timeouts |
| 20270426 | 14 power cuts; three times, two servers and a coordinator were then emptied | 104,626 | 105 | 119 ms | Passed |

The last three were added because seed 20270412 spent most of its time in those timeouts. In total there were 1,010,630 writes, of which at least 13,316 were `UNKNOWN`, and 124,510 reads,
under 169 faults with 33 power cuts. No row exceeded the search's limit.

**A standby survived the loss of its primary** (seed 20270420). Two local clusters followed the [runbook](../../../docs/operations/standby.md) under 226,440 events, each a put and a keyed increment, with splits and purges, until all the primary's processes were killed.
The standby lacked 566 saved rows, all inside the loss window: the first was saved 9 ms after its start. After the replay, all rows were present and all 500 counters were exact. The rejoin's snapshot had every saved row, and 58 verifications found no difference.

**Of 116 reproductions of earlier bugs, 115 passed, and one failed in its set-up.** That one checks the window of `accept-loss`, and needs a log that changes its holders, which did not happen.
A copy with more batches failed in its set-up too. A second copy paused a follower to force the change, and passed in 10 of 12 runs. In one, the segment to corrupt had already been deleted.
In the other, no loss was reported and the range was readable, probably because it had been flushed; that run did not print its row count, so it shows nothing by itself.
Six further runs flushed the range, and kept one holder of its run. They gave the same picture, no window and a readable range, and each had all 802 rows.

**Two scenarios of latency ran once each,** at a load average of 50 to 70, without a failed write or a wrong answer. A starved server was evicted, and the write p99 was below 150 ms again after 2 s.
During one table's burst, another table's read p99 was 1,278 ms, which misses the target of 100 ms and is a [known issue](../../../docs/reference/known-issues.md).

## Promises

The IDs are those of the [guarantees](../../../docs/reference/guarantees.md), and the counts are from the runs above.

| Promise | Checked by | Not checked |
|---|---|---|
| P1: a saved write is synced on three machines, and each row is linearizable | The search, the final scans, and emptied disks after a cut | Power cuts with TLS, XFS or btrfs; flipped bits; erasure coding |
| P2: one outcome for each write, and a final `resolve` | Every future, flush, close, listener and counter | `resolve` after 10 minutes |
| P3 and P4: exactly once and in call order | Pipelined counters and appended IDs; replayed and conflicting keys | Replays after `accept-loss` |
| P5: an outcome within the timeout | Every call, with the failure above | |
| P5: other ranges continue | Probes during the 6 faults that overlapped no other | Stalls below 10 s; a buffer that one slow server fills |
| S1: each change once, in order | 429,888 changes, 689 resumptions and 5 resets; 176,059 changes came through a gateway | Expired retention, `DATA_LOST`, `LATEST`, `EARLIEST`, the gateway's cursor calls |
| S2: the watermark | Folded rows, as reads | Errors below 1.5 s |
| R1: a standby's rows are past states, with their keys | The product's own verification, and the replay, which met 291 duplicates | Reads of a standby while it follows; faults of its nodes or of the link |
| R2: the loss window and `waitUntilStandbyApplied` | The time at which each lost row was saved | Wrong clocks, which [earlier runs](../interfaces/standby.md#an-independent-test-of-the-promotion-and-the-rejoin) had; a switchover under load |
| R3: one primary | The standby and the fenced primary each refused a put. | A partition during a switchover |
| Gateway: keyed writes apply once and in a stream's order, and gets are linearizable | 37,930 saved writes, of which 5,840 were duplicates, under 113 gateway faults | Puts, deletes, conditions, scans, the Python package |
| Kafka sink: each record once, in its partition's order, also with a standby | Nothing here. The project's `ConnectIT` tests it. | All of it |
| A datagram's frame is delivered once and in order | At least 129,593 requests as datagrams, 4,090 losses and 21,491 repetitions | Duplication and reordering by the network |
| Splits, merges and moves of files keep rows and sessions | 273 splits, 44 multi-way splits, 8 merges, and at least 21 MB moved | How soon a range splits; shards; the final balance |
| A quota holds for the cluster, with a burst of about one second | At 100 rows/s, no 10 s admitted more than 1,049 rows. | The rate of a quota in bytes; fairness between clients |
| Rolling upgrade, rollback and finalization | One run, with the new client | That no write fails, because other faults ran too; clients of 0.2.0 |
| Snapshots are consistent cuts, and table changes hold once they return | 66 snapshots, and re-created tables | |
| A backup or a purge resumes after a power cut | Two backups with their restores, and one purge with a search of all files | S3 |
| Nothing expires early or returns | The search; the latest expiry was 981 ms late | Wrong clocks on a majority; unconfirmed time |
| No request or fault stops a node | No node or gateway exited by itself. | |

The histories had four or six servers and under 2,000 writes a second. They say nothing about the fleet's rates, a flood of location requests after a failover, or the grouping of syncs, which [Scale](../../../docs/reference/scale.md) measures.
Nor do they check the HBase adapter, import and export, refusals by role or grant, or certificate renewal. [Testing](../../../docs/internals/testing.md) lists the project's own tests.

## Earlier commits

None of these 26 histories found a lost write or a wrong answer. Those that failed are listed with their cause.

| Commits | Seeds that passed | Seeds that failed |
|---|---|---|
| ae2e0066 | 20270113 to 20270115, and 20270112 in a second run | 20270112: a readiness probe timed out and ten gateway writes had no outcome, probably because the recorder had left its own clock before the certificates' start |
| Not recorded | | 20270210: an outcome was 689 ms late. 20270212: `waitUntilReplicated` did not return in 100 s. 20270237: four outcomes were up to 552 ms late. |
| b3f1bba9 | 5100 | 5102: a SIGHUP stopped a server, and no move was counted |
| 2d0a8660, 4f39ffdb | 5111, 5113, 5143, 5151, 5162 | |
| 66854ab6, cd6fbdfd | 5181, 5182, 5192 | 5180: the sampler missed a move that the log shows. 5183: an outcome was 528 ms late. |
| 221e5ede | 20270311, 20270313 | 20270310 and 20270312: 20 outcomes were up to 664 ms late |
| 2ca916dc | 20270310 and 20270312, at a load average below 10 | |

## Findings

- **Outcomes can be late while a cold JVM starts 20 or more clients on a busy machine.** One of three short runs without faults had 11 late outcomes, by up to 829 ms. My first guess was a shared lock, but thread dumps showed only a brief wait for a class loader.
  The scheduler's counters explain it: in seed 20270410, the four busiest I/O threads ran for 38 to 45 ms during a late write, and waited for a CPU for 346 to 433 ms. The tolerance stays at 500 ms.
- **With four servers on three racks, `waitUntilReplicated` can take 100 s under load, although all nodes run.** It timed out in all six runs of power cuts with racks whose logs remain, once even at a load average below 10, and in none of the six without.
  The three timeouts whose messages were kept named 2, 12 and 215 files on too few racks. From reading the code, new files avoid a late or slow server even if it is the only one of its rack, and the command needs a moment at which no file lacks a rack.
  The servers that shed load reported a CPU pressure of 42 to 75%. This is not fixed, and its cause was not isolated.
- **The simulator can already reorder background results and tasks**, with `SLOW_TASK_QUEUE`, but only for the duration of that fault. I made it permanent in a private copy of an earlier commit: a third of each server's task batches waited up to 5 ms,
  and one in 50 up to 100 ms. With that and 12 fault types around recovery, seeds 510000 to 510149 passed.
- **The SIGHUP came within a second or so of the exit of the shell that had started the run,** whose starvation pauses servers. A kernel sends that signal to an orphaned process group with a stopped member. It did not recur.

## Can the checkers fail?

They detected all 19 alterations of seed 5151's history, and 18 of seed 20270416's, including a lost change, a doubled one and a watermark that was 3 s ahead. The other alteration marked a saved increment as `NOT_APPLIED`.
Only the client's metrics contradicted it, because eight earlier increments of that row were `UNKNOWN` and any of them could explain the count. So a counter is checked only to within its undecided increments, whereas an appended ID is checked exactly.

The checks detected unrecorded increments, and a quota of 140 rows/s in place of 100. A run of 20 s did not detect one of 135, because the limit is 1,200 rows in 10 s and it reached 1,183.

An append of zero bytes can be delivered as a `VALUE`, which repeats the cell, so the stream checker allows one repetition of a put's value for each such append.
