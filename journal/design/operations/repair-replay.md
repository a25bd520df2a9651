# Replaying keyed puts after a loss

The Kafka sink and the gateway give each put an idempotency key, so that a late repeat overwrites no later write. After an accepted loss, [the repair restored none of them](../../bugs/operations/repair-restores-no-keyed-put.md).

## The invariant

**A mutation whose key may have been used has no effect, also during a repair.** The replay identifies itself by consisting of new writes: without keys, or with new keys and a current event time, like the correction of a counter.

The replay must identify itself. Take a lost put whose cell is absent. If nothing followed it, the replay must apply it. If a delete followed and a compaction dropped the tombstone, a repeat must not.
The server has the same state and gets the same request in both cases.

| Option | Verdict |
|---|---|
| Apply each unknown key | It overwrites a later put whose key survived, and that put's replay is a duplicate. |
| Apply duplicates again too | A complete replay is exact, but any late repeat overwrites later writes. |
| Apply a put at its original time | That time is lost with its key. An event time is optional, and is not the order of the writes. |
| Apply a mutation only to cells that are known to be older, and otherwise refuse it | Built in d6b2098b, and removed before any release. See below. |
| A flag with which a mutation runs despite its key | Not built. A delayed attempt would run again too, unless each replay has its own ID, and a key within such an ID is only a new key. Workers need a second mode either way. |
| Replay as new writes | Chosen. It is exact, needs no format, and works with release 0.3.0. |

## What failed

In d6b2098b, a replayed mutation stamped its cells with the time of the acceptance, which permitted the following mutations to change them. Each ran at most once. We rejected new writes then, because each worker needs a second mode.
That saved nothing, because a refused put still needed that mode. Model-run tests and reviews found seven ways to a wrong row:

- A [late repeat](../../bugs/operations/repeated-lost-put-revives-deleted-cell.md) revived a deleted cell, or replaced a [put with an old timestamp](../../bugs/operations/repair-replaces-put-with-old-timestamp.md).
- A [new put](../../bugs/operations/repair-overwrites-new-put.md) was taken for a replay.
- An [early repeat](../../bugs/operations/early-repeat-defeats-repair.md) used up a mutation's only execution.
- A [delete beside an increment](../../bugs/operations/repair-undoes-delete-beside-increment.md) never ran again.
- Puts with [their own timestamp](../../bugs/operations/repair-undoes-writes-after-timestamped-put.md) or [without a key](../../bugs/operations/unkeyed-replay-undoes-keyed-write.md) left no mark.

## What it costs

The replay must cover all writers of the ranges, and reach the chosen position, because it also rewrites cells that were intact. Those get a new timestamp, so their time to live starts anew.

**Test:** `RepairReplayScenarioTest`.
