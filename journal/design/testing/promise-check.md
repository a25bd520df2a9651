# The promises of 0.3.0, checked on real processes

## Problem

Release 0.3.0 changes how a range opens and splits, how small writes travel, where replicas live, and in which order a server's event loop runs its work. It adds change streams, a gateway
and quotas. Each had its own tests. This check ran them together, with a recorder and checkers that are independent of the product's and are not in this repository.

## Method

Unmodified nodes ran in separate network namespaces on one machine with 32 cores and a load average of about 100. Clients with timeouts of 0.3 to 30 s sent every kind of request, while ranges moved and split, and
tables were altered, purged, re-created and restored. Each run ended with a kill or a power cut of all nodes. A search then looked for a valid order of each row's calls.

- **Streams.** Four consumers folded the changes, discarded batches, and resumed from serialized, split and merged cursors. Two alternated between Java and a gateway. A folded row counts as a read that lasts from the watermark
  until its delivery, so the same search checks S1 and S2.
- **Gateways.** Keyed increments and appends were retried through two gateways that were killed, paused and starved. All attempts count as one write.
- **Datagrams.** The firewall dropped 3% in each direction. Faults dropped 40% or all of them, only the short ones, or only TCP.
- **Splits, moves and quotas.** Bursts of increments went to new tables of one range, and files moved at any imbalance. One table had a permanent quota below its demand, and two had temporary ones.
- **Starvation** is a series of pauses of 5 to 250 ms. A power cut discards or tears the unsynced writes of a block device under ext4.

| Seed | Commit | Faults | Writes | Result |
|---|---|---|---|---|
| 5100 | b3f1bba9 | TLS; kills, pauses, partitions, disk faults, a wrong clock | 151,148 | Passed |
| 5102 | b3f1bba9 | Power cuts; two servers and a coordinator were then emptied | 107,388 | A stray SIGHUP stopped a server, and no move was counted |
| 5111 | 2d0a8660 | Starvation, second kills, partitions | 138,001 | Passed |
| 5113 | 2d0a8660 | Upgrade from 0.2.0 with one rollback, under faults | 126,057 | Passed |
| 5143 | 2d0a8660 | Power cuts of six servers | 88,622 | Passed |
| 5151 | 2d0a8660 | Starvation, kills of racks and of all nodes, datagram loss | 136,088 | Passed |
| 5162 | 4f39ffdb | Power cuts in a run with moves of files | 125,255 | Passed |
| 5180 | 66854ab6 | TLS; all kinds | 111,008 | Only the coverage check failed: the sampler missed a move that the log shows |
| 5181 | 66854ab6 | As 5111 | 138,330 | Passed |
| 5182 | 66854ab6 | Power cuts, starvation | 94,378 | Passed |
| 5183 | 66854ab6 | As 5113 | 136,096 | One outcome was 528 ms late at the clients' start |
| 5192 | cd6fbdfd | TLS; all kinds | 113,915 | Passed |

In total there were 1,466,286 writes, of which at least 49,042 were `UNKNOWN`, and 113,726 reads, under 343 faults with 54 power cuts. No row exceeded the search's limit. A seed does not fix the timing.

## Promises

| Promise | Checked by | Not checked |
|---|---|---|
| P1: a saved write is synced on three machines, and each row is linearizable | The search, the final scans, and emptied disks after a cut | Power cuts with TLS, XFS or btrfs; flipped bits |
| P2: one outcome for each write, and a final `resolve` | Every future, flush, close, listener and counter | `resolve` after 10 minutes |
| P3 and P4: exactly once, in call order, also through session checkpoints of format 4 | Pipelined counters and appended IDs; replayed and conflicting keys | Replays after `accept-loss` |
| P5: an outcome within the timeout, while other ranges continue | Apart from seed 5183, no outcome was over 420 ms late, without the recorder's own pauses. | The check of other ranges fails only above 10 s; it covered 8 faults. |
| A datagram's frame is delivered once and in order | At least 100,887 requests as datagrams, 3,193 losses and 17,366 repetitions | Duplication and reordering by the network |
| Multi-way splits and merges keep rows and sessions | 73 such splits and 19 merges | How soon a range splits |
| Moves of files lose nothing | At least 49 MB moved | Shards; the final balance |
| A quota holds for the cluster, with a burst of about one second | At 100 rows/s, no 10 s admitted more than 1,055 rows. Quotas refused at least 3,500 batches. | The rate of a quota in bytes; fairness between clients |
| S1: each change once, in order | 672,084 mutations, 1,128 resumptions and 32 resets; 238,006 changes came through a gateway | Expired retention, `DATA_LOST`, `LATEST`, `EARLIEST`, the gateway's cursor calls |
| S2: the watermark | Folded rows, as reads | Errors below 1.5 s |
| Gateway: keyed writes apply once and in a stream's order, and gets are linearizable | 50,155 saved writes, of which 8,413 were duplicates, under 201 gateway faults | Puts, deletes, conditions, scans, the Python package |
| Recovery is correct when background results overtake queued tasks | Kills during and after starvation, and the simulation below | How often one overtook a task was not counted. |
| Rolling upgrade, rollback and finalization | Two runs, with the new client | That no write fails, because other faults ran too; clients of 0.2.0 |
| Snapshots are consistent cuts, and table changes hold once they return | 76 snapshots, and re-created tables | |
| Nothing expires early or returns | The search; the latest expiry was 962 ms late | Wrong clocks on a majority; unconfirmed time |
| No request or fault stops a node | No node or gateway exited, apart from the SIGHUP. | |

Nothing here checked standbys (R1 to R3), the fleet's rates, the HBase adapter, the Kafka sink, refusals by role or grant, or certificate renewal. Late map answers were neither provoked nor counted.
[Testing](../../../docs/internals/testing.md) lists the project's own tests.

## Findings

No write was lost or doubled, and no answer was wrong.

- **Outcomes can be late while a cold JVM starts 20 or more clients on this machine.** One of three short runs without faults had 11 late outcomes, by up to 829 ms. My first guess was a shared lock, but thread dumps showed only a brief wait for a class loader.
  The scheduler's counters explain it: in seed 5183, the four busiest I/O threads ran for 36 to 49 ms during the late write, and waited for a CPU for 626 to 695 ms. The tolerance stays at 500 ms, and each report now includes those counters.
- **The simulator can already reorder background results and tasks**, with `SLOW_TASK_QUEUE`, but only for the duration of that fault. I made it permanent in a private copy: a third of each server's task batches waited up to 5 ms,
  and one in 50 up to 100 ms. With that and 12 fault types around recovery, seeds 510000 to 510149 passed.
- **The SIGHUP came within a second or so of the exit of the shell that had started the run,** whose starvation pauses servers. A kernel sends that signal to an orphaned process group with a stopped member. It did not recur.

## Can the checkers fail?

They detected all 19 alterations of seed 5151's history, including a lost change, a doubled one and a watermark that was 3 s ahead. The new checks detected unrecorded increments, and a quota of 140 rows/s in place of 100.
A run of 20 s did not detect one of 135, because the limit is 1,200 rows in 10 s and it reached 1,183.

An append of zero bytes can be delivered as a `VALUE`, which repeats the cell, so the stream checker allows one repetition of a put's value for each such append.
