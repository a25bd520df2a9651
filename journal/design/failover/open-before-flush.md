# A range opens before its flush

## Problem

A range opened only after the flush of its replay, and held its replay memory until then. On 30 machines, the median owner's flush took 0.1 s after one server's loss,
0.9 s after a rack's and 1.6 s after a restart. Other recoveries waited for that memory: 4.2 s of log read after a rack's loss, and 7.5 s after a restart.

The flush did two things. It restored a third copy, which is not urgent, because the dead server's runs also stay at two copies for a minute. And it fixed the
end of the log, which is essential: two owners can hear different followers, and so find different numbers of uncommitted groups.

## Design

Only the *tail* needs that decision: the records above the closed log's committed LSN in metadata. The owner appends them to its own log, and the manifest of the open names both parts.

| Question | Choice | Rejected |
|---|---|---|
| Where is the chain stored? | In the manifest, as `unflushed_replay`. Each commit of the owner repeats it until its flush, so merges and repairs commit as usual, and the coordinator refuses a release that still has it. | A flag on the pending log, with the range unopened in metadata. Every user of "open" would need a second case, and all commits would wait for the flush. |
| How is the tail found? | The read treats the segment with the committed LSN as two, so one read yields both parts. | A second read, which may find another end. |
| How does a replay order the copy? | The copy keeps its old epoch, and is read before the owner's own records. | The new epoch: the copy would overwrite the pending puts that precede it in the log. |
| Which ranges? | Those with one earlier log. A second failure within 15 s flushes, so a chain cannot grow. | Copying everything after the first log's committed LSN. Its records have several epochs. |
| How long a tail? | An eighth of the free log memory, or 6 MiB by default. | A fixed 16 MiB, which small servers lack. |
| When is the flush? | At a random time from one to three times `reprotectDelayNanos`, or 5 to 15 s. | One at a time, which takes minutes for thousands of ranges. Raising that delay to 30 s was not tried. |

A closed log whose end metadata has fixed at its committed LSN needs no evidence of its length. Without that rule, a restart after a server's loss would wait for `declare-lost`.

The cost: a second failure reads the first log again and the second one twice, and the status stays unhealthy for up to 15 s longer.

## Guards

The simulator had missed four of five bugs in a prototype. Four faults now aim at this period. The table counts the seeds from 1 to 10 that report each bug under its fault.

| Bug | Fault | Seeds |
|---|---|---|
| `TAIL_NOT_COPIED` | `DIVERGENT_TAIL` | 2 |
| `TAIL_NOT_CAPPED` | | 1 |
| `TAIL_IN_LOG_ORDER` | | 1 |
| `TAIL_FROM_SECOND_READ`, as a copy without its last record | | 4 |
| `OPEN_BEFORE_TAIL_SYNC` | `CRASH_IN_TAIL_COPY` | 5 |
| `SERVE_BEFORE_OPEN_COMMIT` | | 1 |
| `REPLAY_NOT_DIRTY` | `DELAYED_FIRST_FLUSH` | 7 |
| `MERGE_CUTS_CHAIN`, `TAIL_COPY_RELEASED` | | 0 |

The simulation's small memtables flush too early for the last two. `UnflushedReplayScenarioTest` catches them, and `REPLAY_NEVER_FLUSHED` and `CAPPED_LOG_NEEDS_EVIDENCE`.
A later commit needed 217 seeds for `TAIL_NOT_CAPPED`, so that bug and `TAIL_IN_LOG_ORDER` have scenarios too.
`ReplayChecker` reads the three disks at each such open. No check follows each reply back to its disks.

## What went wrong

- **A release during the copy aborted the server.** It has no manifest, which the log position took for a flush. None of 100 seeds met it; a seed of the change stream's tests did.
- **Tests held run writes to keep a range closed.** Most still passed, without testing anything. They now save a tail that is too long to copy.

[log-read.md](log-read.md) has the measurements.

## Rules and figures of release 0.3.0

1. **Assign.** One transaction closes its log, raises each range's *epoch*, and appends the new owner's log to the chain. Clients that wait get the new map from random servers.
2. **Fence.** The new owner stops all appends to the earlier logs, and commits where each ends. From then on it logs and acknowledges puts and deletes,
   because their replies need no recovered state. A range takes 16 MiB of these *pending records*, and none at its third owner in a row.
3. **Recover.** It replays the earlier logs, with their sessions, so a row that a client resends takes effect once. It copies the *tail* to its own log: the records above
   the closed log's committed LSN in metadata, which are those of the last second or two.
4. **Open.** Once the copy has committed, one commit ends the closed log's entry at that LSN and adds the copy to the chain. The owner applies the pending records, and then serves reads, increments and appends.
5. **Flush.** The range's first flush, which starts within 15 s, removes both entries. Until then the closed log is needed, and the status is unhealthy if it lacks a replica.

A range flushes before it opens, instead of copying, if it has several earlier logs, a replay in parts, an accepted loss or a tail above an eighth of the free log memory.
It also does so while the cluster or the memtables are full, and until an upgrade from 0.2.0 is finalized.

While a range cannot open, its owner copies the pending records to the end of the log whenever the log must shrink.

In a [full cluster](../../../docs/internals/lifecycle.md#full-disks), the replayed memtable serves reads before its flush, if metadata shows that all groups of the earlier logs have committed.
