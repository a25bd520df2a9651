# The promises of 0.3.0, checked on real processes

## Problem

Release 0.3.0 changes how a range opens, how run files are written, what a read waits for and how TLS records are sent. It adds change streams, a gateway and
shedding from slow servers. Each had its own tests. This check ran them together, with a recorder and checkers that are independent of the product's and are not in this repository.

## Method

Unmodified nodes ran in separate network namespaces on one busy machine. Clients with timeouts of 0.3 to 30 s sent every kind of request, while ranges moved and split, and
tables were altered, purged, re-created and restored. Each run ended with a kill or a power cut of all nodes. A search then looked for a valid order of each row's calls.

- **Streams.** Four consumers folded the changes, discarded batches, and resumed from serialized, split and merged cursors. A folded row counts as a read that lasts from the watermark
  until its delivery, so the same search checks S1 and S2.
- **Gateways.** Keyed increments and appends were retried through two gateways that were killed, paused and starved. All attempts count as one write.
- **Starvation** is a series of pauses of 5 to 250 ms. A power cut discards or tears the unsynced writes of a block device under ext4.

| Seed | Commit | Faults | Writes | Result |
|---|---|---|---|---|
| 4301 | e23ea8b9 | TLS; kills, pauses, partitions, an emptied disk | 100,483 | Passed with the corrected checker |
| 4303 | e23ea8b9 | Power cuts, starvation | 49,396 | The same, but a purge was refused; see below |
| 4311 | e23ea8b9 | Starvation, second kills, partitions | 71,701 | Passed |
| 4313 | e23ea8b9 | Upgrade from 0.2.0 with one rollback, under faults | 83,333 | Passed |
| 4320 | 4d852d4a with the fix below | TLS; also full, hung, slow and old disks, and wrong clocks | 109,523 | Passed |
| 4322 | The same | Power cuts, also after a clean stop, a snapshot and a restore | 61,098 | Passed |
| 4332 | d808ee29 | Power cuts of ten servers with coded runs; twice, two servers and a coordinator were then emptied | 79,390 | Passed |
| 4342 | 0e108705 | TLS; starvation, second kills, partitions | 134,042 | Passed |
| 4344 | 0e108705 | TLS; upgrade with one rollback, under faults | 106,500 | Passed |
| 4351 | a67ec9d4 | TLS; one fault at a time, for 11 s or more | 129,842 | Passed |

In total there were 925,308 writes, of which 18,564 were `UNKNOWN`, and 134,556 reads, under 197 faults with 28 power cuts. No row exceeded the search's limit. A seed does not fix the timing.

## Promises

| Promise | Checked by | Not checked |
|---|---|---|
| P1: a saved write is synced on three machines, and each row is linearizable | The search, the final scans, and emptied disks after a cut | Power cuts with TLS, XFS or btrfs; flipped bits; failing disks |
| P2: one outcome for each write, and a final `resolve` | Every future, flush, close, listener and counter | `resolve` after 10 minutes |
| P3 and P4: exactly once, in call order | Pipelined counters and appended IDs; replayed and conflicting keys | Replays after `accept-loss` |
| P5: an outcome within the timeout, while other ranges continue | No outcome was over 390 ms late, without the recorder's own pauses. In seed 4351 the slowest probe put took 1.1 s. | The check of other ranges fails only above 10 s; it covered 11 faults. |
| S1: each change once, in order | 602,322 changes, 718 resumptions and 19 resets; folded rows against the final ones | Expired retention, `DATA_LOST`, `LATEST`, `EARLIEST`, tables with a time to live, `stream read` |
| S2: the watermark | Folded rows, as reads | Errors below 1.5 s |
| Gateway: keyed writes apply once and in a stream's order, and gets are linearizable | 64,694 saved writes, of which 5,620 were duplicates, under 115 gateway faults | Puts, deletes, conditions, scans, revocation, limits, the Python package |
| A range opens before its flush (I11) | Second kills 0.8 to 4.3 s after the first, and second power cuts | How many ranges opened that way was not counted. |
| Recycled run files survive a power cut | At least 3,233 reused files in seeds 4322 and 4332 | Their erasure by a purge |
| A read behind a barrier is current (I5) | Reads during pauses and partitions of owners | |
| Shedding and eviction lose nothing | 25 starts of shedding; 17 evictions for delay, a stalled log or a shedding timeout | The documented times and budgets |
| Rolling upgrade, rollback and finalization | Two runs, with the new client | That no write fails, because other faults ran too; clients of 0.2.0; a coordinator's rollback |
| Snapshots are consistent cuts, and table changes hold once they return | 63 snapshots, and re-created tables | Backups, apart from two restores |
| Nothing expires early or returns | The search; the latest expiry was 957 ms late | Wrong clocks on a majority; unconfirmed time |
| No request or fault stops a node | No node or gateway exited by itself. | |

Nothing here checked range merges (none occurred), the fleet's rates, floods of location requests, the HBase adapter, the Kafka sink, import and export, `config set`,
several disks in one machine, refusals by role or grant, or certificate renewal. [Testing](../../../docs/internals/testing.md) lists the project's own tests.

## Findings

No write was lost or doubled, and no answer was wrong.

- **A server logged a client's normal close as a refusal.** A reply that followed the peer's `close_notify` failed with an `SSLException`, which is logged like a bad certificate.
  Seed 4301 had six such warnings. It is now an `EOFException` (695f53ab, `TlsTransportTest`), and the later runs had none.
- **A search for a split key once found its run missing on all three holders.** Every row stayed readable, so a merge had probably just deleted that run. The cause is not confirmed.
- **A purge failed in seed 4303,** because starvation had evicted a server. That is its documented result, so commands no longer overlap starvation.

## Can the checkers fail?

They detected 18 of 19 alterations of a recorded history, including a lost change and a watermark that was 3 s ahead. They missed one doubled delivery of a put.

The first stream checker had required each put's value exactly once, and reported 24 values twice in two runs. That was its own error: an append of zero bytes can be delivered as a `VALUE`,
which repeats the cell. It now allows one repetition for each such append to that cell, which probably hid the alteration. Positions must still ascend, and each change of a counter or an
appended list must add exactly one write.
