# Purging deleted data

## Problem

Ten minutes after 5,000 rows were deleted and flushed, 4,992 were still in runs. Rows also stay in log segments, in the tails of recycled
files, in idempotency keys, in the outcomes of session checkpoints, and in uploads that never reached a manifest.

## Decisions

The rejected options were reasoned about, not built.

| Question | Chosen | Rejected |
|---|---|---|
| Who drives the rewrite? | The table has a `purge_version` and each manifest a `purged_version`; owners close the gap. Splits, merges and failovers need no further logic, and a snapshot knows whether it is clean. | A list of ranges in the client or coordinator: a failover would repeat hours of work. |
| Which runs? | All of a range. | Only those with garbage: samples cannot prove that a run has none. |
| Which idempotency keys? | Those of rows without a cell, found by a second pass over the merge's output. | Dropping them at the delete: it would read the row, and weaken replays after every delete. |
| Outcomes | Wait for the acknowledgement or deadline, then keep only the status. | Evicting them: retries and `resolve` would end as `UNKNOWN`. |
| Recycled files | All holders stop recycling, then all logs replace their segments and spares. | Zeroing each recycled file: it doubles the log's writes at all times. |
| Delayed uploads | Holders refuse the retired file IDs before they list their directory. | Waiting for a timeout. |
| Prefix delete | A scan and ordinary deletes. | Range tombstones: a cost on every read, and a new format. |

A log keeps its old spares until a new one is registered, so that it can switch during a purge.
The merge leaves one sorted run for all time windows, whose space the expiry rule then frees by rewriting it.

## What failed

The first version emptied a purged outcome's payload, assuming that `resolve` needs only the kind. It also needs to know whether a
condition held, and 4 of the first 150 simulated seeds could not resolve a write. The outcome now keeps that bit.

An independent audit found that snapshots were matched by table name alone. After `snapshot restore monday people renamed`, a purge of `renamed`
succeeded while `monday` held the same runs. A restore now adds the new name to every snapshot table with the source's data. A list of origins in the
restored table was rejected, because that record is pruned after a drop.

## Evidence

`SecretSearch` decodes files without the product's readers. `PurgeWorkload` searches all disks after each successful purge under faults,
`PurgeScenarioTest` scripts the rare cases, and `ClientApiTest` searches every file of a real cluster. The last two first find the deleted rows.

On five real servers under load, with a SIGKILL of a server and the active coordinator, a purge left none of 15,000 deleted values in the 518 files of all nodes.

## Measurements

Three local servers on a shared 32-core machine, without other requests. Each time is that of the command, with its JVM's start.

| Table | `delete --prefix` | `table purge` |
|---|---|---|
| One row | 1.4 s | 4.3 s |
| A million rows of 300 bytes in four ranges; three times 125,000 rows deleted | 2.5, 2.0 and 2.6 s | 4.9, 4.3 and 3.4 s |
| That table, dropped | | 2.4 s |
