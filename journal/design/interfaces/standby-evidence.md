# What a primary may claim about its standby

## Problem

Ten bugs had one cause: a command reported something about the other cluster that only its own had done, or a standby adopted something from a history that its rows did not share.
[Replication](../../../docs/internals/replication.md#what-each-side-may-claim) lists the resulting rules. The rejected options were argued, not built.

## Options

| Question | Chosen | Rejected |
|---|---|---|
| How a writer's wait covers the options | The primary stores the standby's position only while the standby enforces the current version. Servers and clients need no change, so those of release 0.3.0 are covered too. | Limiting the position to the last report's. A change and a write in one tick pass it. |
| | | Comparing the options. A report with a grant can be in flight while the grant is revoked. It remains for a standby of release 0.3.0. |
| How a rollback is detected | The tick and term of the last mirrored report. Each change of the table raises the tick. | The map version, which the new history soon passes. |
| | | The servers' verdict, which can come after the coordinator has mirrored a report. |
| When a schema is adopted | At a position that the primary stores with the removal of a prefix | Comparing the prefixes on the standby. It misses a family that was deleted and added between two reports. |
| | | Making the schema change wait for the standby. `deleteColumnFamily` would fail during every outage of the link. |
| Revocations on a fenced table | It intersects its grants with its successor's. That is safe after a rollback, and needs no version. | A local `revoke` on read-only tables. A standby's next report would undo it. |
| A purge across a change of roles | It stores its replication and generation, and starts again in another. | Handing the unfinished purge over. Both clusters would need the new release, and each path that creates a standby would need the rule. |
| | | Purging at every switchover, which would expire all cursors. |

## What the checks found

`ReplicationCommandSequenceTest` runs random commands, cuts and changes of roles. On the old code, 12 of 12 seeds failed for options, grants or the schema, and 3 of 12 for purges.

The first version checked only the last mirrored report and the position that all ranges had reached. It missed a rollback if the coordinator and one range had both stalled before the copy of the disks, so the furthest range is checked too.

## What remains

If only the coordinators' link is cut, a standby's rows can be ahead of its schema. A promotion then loses the schema change, which lies in the loss window, but keeps some of the writes or deletes that followed it.
