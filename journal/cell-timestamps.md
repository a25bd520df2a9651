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
