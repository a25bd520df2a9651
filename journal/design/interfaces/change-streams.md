# Change streams

## Problem

Consumers need each write once, in the order of its row, across failovers, splits and merges. A server's log mixes all its ranges and is deleted after a flush, so it cannot serve them.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| Order | A position from a tick of the coordinator and a counter of the server. It is in the redo record, so replays and copies keep it. | Log sequence numbers change with the owner. Timestamps depend on clocks. |
| Storage | A separate change file for each flush, in the order of positions. The run format is unchanged, a reader decompresses one block, and a merge is a concatenation. | Keeping the flushed runs, with a namespace for positions. It writes no second copy, but a reader must sort a whole run, and a long retention needs a second kind of compaction. Not built, so not measured. |
| What is safe to serve | The server samples its position, and waits as a read does. | A barrier in each idle log every 250 ms, which also costs while nobody reads. |
| A full copy | Pages of an ordinary scan, each with the position that it reflects | State pages from runs. A [standby](standby.md) has its own copy, with idempotency keys. |
| A short cursor | A page names the lowest position that is equivalent for its keys, so neighbors coalesce. | Ending pages at the bounds of ticks, which adds up to a tick of delay. |

## Manifests

With 80 runs, a range's manifest has 2,025 bytes. The most change files, 64, add 991 bytes, or 49%. For 60,000 ranges that is about 150 MB of a coordinator's heap, which the default memory holds
(`MetadataBudgetTest`, at a hundredth of the size). Where the run budget is below 64, it limits the change files too, down to 16. With the argument `streams`, `FleetLoad` has a snapshot of 201 MB instead of 137, and [the same failover time](../coordinator/coordinator-scale.md).

| Retention, at a flush every 33 s | File limit | Copies of each byte by merges |
|---|---|---|
| 25 minutes | 64 | 0 |
| 2 hours, 24 hours | 64 | 2.0 |
| 24 hours | 16 | 5.2 |

## Measurements

These are from `benchmark/probes/run streams`, with three servers, 20,000 rows/s and 600 ranges. The two clusters of a pair ran at the same time, for 25 to 30 s after a warm-up of 35 to 40 s.
The machine had 32 cores and a load average of 40 to 200, so **they need to be repeated on an idle one**.

| Figure | Target | Runs |
|---|---|---|
| CPU per row with a stream and one reader, over that without a stream | 10% | **12, 12, 18 and 11%** |
| The same without a reader, at a load average above 120 | | 18 and 44%, while the writes of both clusters were seconds late |
| CPU per row without a stream, `0caa4b6c` over `4e4ddd8e` | Not measurable | 2, 1 and 3%, and then 7 and -13% at a load average near 200. The noise exceeds the effect, so this is undecided. |
| A change's age at its delivery, p99 | 1 s | 223, 271, 515, 625 and **2,194** ms. In the last pair, writes without a stream had a p99 of 1,090 ms. |
| Catching up with 60 s of changes | 3 times the write rate | 4.8 times, in one run. Ten minutes were not tried. |

In a profile of the first pair, the cluster without a stream had 11,268 samples on one server. Encoding change files added 576, uploading and storing them 703, and serving the reader 371.
So the second copy stands in the way of the CPU target, and not the reader. One file for the journals of several ranges would save uploads, and the rejected option would save the copy.

## Checks

`ChangeChecker` runs in half of the simulation's seeds and in the fault suite. Of twelve injected bugs, random seeds catch five, and scenarios the other seven. A tick sent to a closed log,
which breaks the prototype's model, has no effect here, because such a server can no longer answer a reader.

## What an independent test changed

A separate checker on real processes found no lost, doubled or reordered change under kills, pauses, full restarts, splits, moves and purges. It found these:

- After all directories were restored from a copy, a stored cursor was ahead of the tick, and the reader skipped new writes with a current watermark. A position above the closed one is
  now a gap. That detection ends once the tick has caught up; a lasting one would need the cursor to carry an identity of the history. See the next section.
- After a full restart, watermarks were up to 50 ms ahead of the wall clock, and passed 90 of 122,000 writes. A starting server's estimate of the cluster time is the midpoint of the
  vote's bounds. The watermark now uses the clock of cell timestamps.
- With 60 ranges and a retention of 20 s, one of nine readers from `EARLIEST` expired at once, because its first file was the next to be dropped. Files now stay an eighth longer than the
  retention, at that cost in disk. Starting later within the retention would have cost nothing, but skipped changes that the retention promises.
- `stream enable` without `--retention` shortened an existing retention to the default.

## A cursor names its history

A scenario that restores all directories, and waits a minute, showed the skipped write on three of three seeds. Each span of a cursor now has the random ID of the coordinator's term that issued its tick.

| Option | Assessment |
|---|---|
| One term ID for the whole cursor | A server that has not heard of the newest term cannot tell it from a term of a lost future, and would have to wait or guess. |
| **One ID for each span** | A span's owner has reached its position, and so knows its term. It costs 9 bytes for each span. |
| A random jump of the tick in each term | It needs no field, but spends the 36 bits and detects a rollback only by chance. |
| The terms in `TableInfo` | A heartbeat's tick can overtake the map, and each election would change every streamed table. |

If running nodes are copied within a tick, a cursor from the rest of that tick has the same term, but may [reflect a write that the copy lacks](../../bugs/operations/rollback-keeps-cursor-of-lost-write.md).

| Option | Assessment |
|---|---|
| Expire every cursor of a term's last tick | Readers would fail at each change of the coordinator. |
| Deliver a change only after the next tick | It adds a second of latency, and streams stop without a coordinator. |
| Store the highest position that each log's recovery has found | Every range needs a list of such gaps, through moves, splits and merges. |
| A proof in the cursor: the last change's position and row | It changes the cursor and every client. |
| **Serve only positions that the range can verify** | Chosen. A client merges spans to their lowest position, which need not be a change of each range. An idle range's position lags by a tick, so such a merge proves that two later ticks exist, and is never checked. |

The check reads one change of any key. It relies on the parts of a split keeping all changes of their shared files.

## Rules and figures of release 0.3.0

Each write of a streamed table gets a *position* in its log record. The position starts with a *tick*, which the coordinator raises with each assignment and once a second. So a new owner's
positions exceed all that an earlier owner has logged or served, and no clock is involved.

A memtable keeps a journal of its changes' addresses. A flush writes them in order to a *change file*, which enters the manifest with the run and is repaired like one. A range with more than
64 change files concatenates eight of them at a time. The limit falls to 16 as the coordinators or servers run short of memory for metadata.

A reader asks each server five times a second for all its intervals there. The server samples its latest position, and answers once that has committed and its log is known to be unfenced, as
it does for a read. The [formats](../../../docs/internals/formats/changes.md) have the details.
