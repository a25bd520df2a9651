# Cell timestamps, conditions and row mutations

Late telemetry overwrote newer state, and HBase's Import, `checkAndMutate` and `RowMutations` had no equivalent. Plain puts, increments and appends
had to keep their encoding and their code path. The options below were weighed by reasoning; only the chosen ones were built.

## What reads the row

| Option | Consequence |
|---|---|
| Evaluate everything | No change to merges. But each timestamped put needs a lookup and a retained outcome, and waits for the replay after a failover. |
| Evaluate nothing | Deletes with a timestamp bound do not compose: a put at 5 after a delete up to 9 needs two timestamps, and exact deletes need a list. Range tombstones would reach every reader of fragments. |
| **Blind puts, all else evaluated** | A guarded cell composes with any other into one cell, so merges stay associative. |

Everything evaluated is one mutation type, so sessions, resolves and idempotency keys needed one new result and no new rule. The price: a range delete
reads the names first, covers at most 65,536 columns and logs a tombstone for each, and an append in a compound logs the whole value.

An append logs only its suffix if its base is in the active memtable. A guarded base may lose to a run, so such an append copies the value.

## Expiry

Expiry relied on newer cells expiring later. A future timestamp breaks that, and so does an old one after a delete.

- Advancing the range's clock to a client's timestamp would restore the order, but every plain put would then beat correct timestamps for up to a day.
- Retaining everything for a day longer is simple, but ruins a short time to live.
- **Chosen:** a version keeps its write time, and a run's summary also bounds its cells' timestamps. Reads skip, and compactions drop, only a prefix of oldest runs.
  A flush or merge drops expired cells only if no older run is live. Without client timestamps, that is what happened before.

The compaction policy must see the same deferred expiry, or it rewrites a run for expired cells that the merge then keeps.

## Refusing a timestamp

"Over a day ahead" is measured from the mutation's deadline, so every attempt agrees and the rejection needs no record.

"Already expired" changes between attempts. It was first a refusal, which ends the batch: 500 puts in seconds instead of milliseconds would each have taken a round trip
and a credit, and delayed the range's other writes. It is now an outcome of its own, checked before duplicate detection against the committed expiry time.
That never decreases, so a retry cannot be taken for a saved duplicate. After an unanswered attempt, the client reports `UNKNOWN`.

`KEY_EXPIRED` needs no cutoff in the runs for the same reason: an assignment carries the expiry time, so a new owner's key cutoff is never the lower one.

A restored table gives a put whose timestamp precedes the restore a lower expiry timestamp, but never one below the table's cutoff at the snapshot. Such a put expired late, and is now refused.
The first version of that rule depended only on the time to live. Its removal, or a failover to 0.2.0, then lowered the minimum again, and the retry of a refused put would have counted as a saved duplicate.
So `min_timestamp_millis` both enables the rule, from finalization on, and keeps the minimum across changes of the options.

## After a correction of the clocks

One value both ordered a range's writes and was the visible timestamp. After a restart with all clocks 40 days ahead, new cells kept that time, and puts with the correct time had no effect.
The write time still never decreases. Once it is over 5 s ahead, cells get the cluster time as their own timestamp, which merges and expiry already handled for clients' timestamps.

| Option | Consequence |
|---|---|
| Log a timestamp in each cell | Needs no format, but a record can exceed its limit, and a pending record is encoded before its range's write time is known. |
| Log only the cluster time, and decide at each application | The first application compares with the range's clock and a replay with the stored rows, so they can fall on different sides of the 5 s. |
| Never raise the timestamp of a pending record | The simplest, but timestamps would decrease at ordinary failovers. |
| **Log both times** | A record with its range has format 4 only if the decision is already made, so other writes are unchanged. The format, and not the server's version, selects the rule. |

A replay raised pending records to the newest write in the runs, which a compaction can remove between the first application and the replay. Forbidding such compactions would have had to start before the range opens.
The manifest instead keeps that time in `removed_write_millis`, only while no run has it. Tombstones and idempotency keys keep the write time, which only prolongs them. `CellTimeTest` covers all of this.

**Open.** A run expires by its newest write time, and time windows follow it too. While that time is ahead, no window closes and no run is dropped, so only merges free the space of expired cells.
A lower bound in the run's summary would need a new format. `runsOfCorrectedCellsAreDroppedWhenTheyExpire` is expected to fail.
