# Replaying keyed puts after a loss

The Kafka sink and the gateway give each put an idempotency key, so that a late repeat overwrites no later write. After an accepted loss, [the repair restored none of them](../../bugs/operations/repair-restores-no-keyed-put.md).
A server cannot tell the operator's replay from a late repeat, nor a lost key from a new one. The options were compared by reasoning, and only the last was built.

| Option | Verdict |
|---|---|
| Apply each unknown key | It overwrites a later put whose key survived, and that put's replay is a duplicate. |
| Apply duplicates again too | A complete replay is exact, but any late repeat overwrites later writes. |
| Skip the cells that are newer than the window, and report success | A new write looks the same, and would be lost in silence. |
| Replay without keys | Exact, but each worker needs a second mode. It remains the remedy for a refused put. |
| Apply a mutation only to cells that are known to be older, and otherwise refuse it | Chosen. |

## The rule

A replayed mutation stamps its cells with the time of the acceptance. That marks them without a new format, so that the following mutations of the replay may change them.

| Key | Cells that it may change | If it meets another |
|---|---|---|
| Unknown | Absent, marked, or from before the window | It is refused as before. |
| Stored within the window of a lost run | Absent, marked, or older than the key | It skips that cell. |
| Otherwise stored between the start of the window and the acceptance | Marked | It skips that cell. |

The second row exists because a merge writes rows and keys to different runs. The third lets a surviving delete remove a restored put. Each execution stores the key anew, so a second replay changes nothing.

An unknown key is refused if its mutation has a timestamp of its own. Applying it by that timestamp [failed](../../bugs/operations/repair-undoes-writes-after-timestamped-put.md), because its cells get no mark.

## What remains

- A deleted cell has no timestamp, and compactions drop its tombstone. So a lost put revives it until the replay reaches the delete.
- A later put that has an old timestamp of its own looks older than it is.
- A new write without an event time is taken for a replay, and gets the earlier timestamp. It would expire early, so tables with a time to live refuse it.
- While a range's write time is ahead of the cluster time, the times of keys and cells cannot be compared, and every unknown key is refused.

**Tests:** `RepairReplayScenarioTest` and `RepairReplayTest`.
