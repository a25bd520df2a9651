# Enforcing changes of tables

## Problem

Drop and alter returned at their commit, and grants waited only for responsive servers. An owner that was cut off from the
coordinators saved writes in a dropped table, and expired idempotency keys by the old retention. The 20 fault cases of
`TableChangeScenarioTest` all fail on that code. Two further faults appeared while reading it: a delayed copy of an alter or grant
overrode a later one, and a client built grants and alters from any server's possibly old map.

## Options

Only the chosen option was built.

| Option | Outcome |
|---|---|
| Leases on the map | Writes would stop without coordinators, and ownership would depend on a clock. |
| Wait for open logs only | Closing a log stops nothing until it is fenced, and nobody recovers a dropped range. |
| Drop in two phases, and let new owners fence by recovering | A table with an unrecoverable range could never be dropped. |
| The coordinator fences every log when it closes | Adds calls to each failover, for the sake of a rare command. |
| The coordinator fences closed logs only while they lack a change | Chosen. The cluster record gains two versions; a new term repeats the fences. |

The wait covers all logs and the changes of all tables. After a drop and a coordinator failover, nothing records which logs owned
the table. The price is that a cut-off server delays every table command until its eviction, for up to 15 s.

A creation waits *before* it creates. Waiting afterwards, as first planned, would let a third client receive `TABLE_EXISTS` and write
through its cached routes into the dropped table.

At first a creation waited only for its ranges. About 1 in 500 simulated seeds then showed `TABLE_NOT_FOUND` after it had returned: a
client believed an evicted server's map, after a grace period of 200 ms. Now a creation is enforced like any change, and a client
accepts the absence of a table or grant only from a server that has passed a log barrier. That replaces the grace period. Asking the
coordinator instead would have made the answer depend on its availability.

Each attempt first reads the table from the coordinator, and names that map version. The coordinator refuses a command that would
override a later change, and a client that still waits builds it again.

## Reads of the schema

A client lists tables, or reports that a table or a grant does not exist, only after a server has confirmed that its own log is not fenced.
A creation starts only when all earlier drops are enforced.
