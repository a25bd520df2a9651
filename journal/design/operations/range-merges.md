# Range merges

## The problem

Ranges only split. Ascending keys under a time to live therefore leave one empty range behind for each split, and each costs a record, a
route on every node, a recovery at each failover, and a request in each scan. Two things make a merge harder than a split:

- **Session marks.** A client's put 3 for the lower range is delayed, and its put 4 for the upper one is applied. With the higher
  mark, the merged range acknowledges put 3 as a duplicate. With the lower mark, it applies put 4 twice.
- **Inherited runs.** Both halves of a split list the parent's runs, and only their bounds hide the other half's rows. Once one half has
  deleted a row and dropped the tombstone, the other's run brings the row back.

## Options

Only the chosen ones were built.

| Question | Option | Verdict |
|---|---|---|
| The two traps | Key bounds on each mark and run | Busy ranges could merge, but the checkpoint, the manifest, duplicate detection and every read would change for good. Busy ranges should not merge. |
| | **Preconditions: no session, no inherited run** | Nothing depends on the removed bound. A closing range can gain neither, so one check at the close suffices. |
| Who decides | The coordinator, with a request to two owners | A released range would wait without an owner for its neighbor, which is a new state in every recovery. |
| | **One owner, unasked, as for a split** | One `Commit`. Before it each range recovers alone, and after it the merged one has all data in runs. The balancer only brings neighbors together. |
| The data | Rewrite both ranges into one run | Absorbing n empty ranges would rewrite a small one n times. |
| | **Interleave the lists by age** | `merged` in the record says that the runs are within the bounds, so the next merge rewrites nothing. |
| Removing a route | A tombstone in the map | It must be stored, and pruning it needs a second kind of update. |
| | **An end key, only on descendants of a merge** | Whatever covers a removed bound descends from the merge that removed it. Other tables pay nothing. |
| Idleness | A timer in memory | The move before a merge, or any restart, would reset it. |
| | **The newest stored timestamp and the expiry floor** | The period is 25 hours, so a daily batch keeps its ranges, or the time to live if that is shorter. |

The last checkpoint of an idle range still lists its expired sessions, so the upper range flushes an empty one with the higher floors of both.
The client needed almost nothing: it already joined the queues of all changed ranges in sequence order.

## What was wrong at first

- Requiring empty sessions in the heartbeat's `mergeable` would have caused endless moves: a moved range restores its expired sessions for
  5 s, and the balancer would move it back meanwhile. Only the close requires them to be empty. This was argued, not observed.
- An owner closed ranges while the coordinators were down, and their writes then failed.
- `range split` at an automatic bound did nothing, so a later merge could remove the bound. It now marks the record. An owner with the
  earlier record merges once, and the coordinator splits the result again in the same transaction.
- A range with a lost run merged, and its neighbor's rows became unreadable too, because a manifest has no key bounds for a run. It now waits for `accept-loss`.
- Removing covered routes took each node 4.6 ms at 60,000 routes and 18 ms at 200,000. A comparison without allocation first makes that 1.0 and 3.4 ms
  (medians of 101 merges, mean of two runs, on a busy machine).

## Simulation

The load of a seed never paused, so sessions never expired. Three of ten seeds now split at a low rate, pause for up to 50 s, aim faults at
the first 100 ms of merges, and resume the load as one starts.

| Seeds | With a merge | Merges | Faults during one | Failed |
|---|---|---|---|---|
| 400 with all faults | 70 | 367 | 169 | 0 |
| 700 with all faults, before the last change below | 141 | 789 | 348 | 0 |
| 200 with disk faults, likewise | 44 | 206 | 117 | 0 |

| `InjectedBug` | Random seeds that find it | `RangeMergeScenarioTest` |
|---|---|---|
| `MERGE_WITH_SESSIONS` | 2 of 80 | An acknowledged put is missing |
| `MERGE_WITH_INHERITED_RUNS` | 7 of 100, by the check that a merged range shares no run | A deleted row returns |
| `MERGE_WITHOUT_FLUSH` | 1 of 40, by an abort | An idempotency key is lost |
| `MERGE_KEEPS_ONE_FLOOR` | Not tried | An expired request is not refused |
| `MERGE_REMOVES_USER_BOUND` | Not checked by seeds | The bound is gone |

At first no seed of 120 found the inherited runs: the simulation's short idle time made each range trim them long before a merge.
Most of these seeds now use the production value.

## Real processes

Four servers with `split-size=4MiB` and `max-log-size=2MiB` took 500 ascending rows of 1 KB each second for 300 s, under a time to live of 30 s.
One was killed at second 160. A scan verified the live rows every 15 s.

| Second | 30 | 60 | 90 | 150 | 300 | 345 | 405 |
|---|---|---|---|---|---|---|---|
| Ranges | 6 | 12 | 18 | 18 | 17 | 9 | 1 |

There were 59 splits, 59 merges and 165 moves. No write failed, no row was wrong, and all 1,500 idempotency keys, which outlive their rows, still
suppressed a replay at the end.

## Limits

- A range that gets one write a day, however small, stays.
- A load with pauses longer than the time to live splits its ranges again each time.
- A new owner learns of deleted or corrupt replicas about 2 s after the open, and can merge a lost run before that.
- Records of earlier releases do not say who chose a bound, so those bounds stay.

## Rules and figures of release 0.3.0

Under a time to live, ascending keys would leave empty ranges behind. Two neighbors therefore merge if each meets these conditions:

- It is below an eighth of the split thresholds, and holds no [session](../../../docs/internals/admission.md#sessions) and no retained change.
- It has had no write for 25 hours, or for the table's time to live if that is shorter.
- The retention has ended for idempotency keys that a [purge](../../../docs/operations/backup.md#erasure) has hashed, or an [accepted loss](../../../docs/operations/lost-disk.md#repair-after-a-loss) has removed.

No merge removes a bound from `table create` or `range split`.
