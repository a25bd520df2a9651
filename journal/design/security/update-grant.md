# The grant `update`

## Problem

A client with only `write` incremented a cell by 0 and got its value, which can be any text of 8 bytes. The error for another cell stated its length.

## Options

| Option | Assessment |
|---|---|
| Hide results and error texts | Whether an increment overflows still reveals a value in 64 probes. |
| Require `read` | Exposes whole tables to ingest workers. |
| Require `read` or a new grant | Built. |

The metadata lists the writers that lack `update` (`blind_writers`), not those that have it. A list of holders would need a migration at finalization, which could exceed the metadata's budget, and
servers that switch rules in the same step as they get it. With the list of exceptions, the writers of 0.2.0 already have the grant, and servers need no test of the cluster version. The price is that `update` cannot exist without `write`.

A client of 0.2.0 sends the whole grant for any change, so its `grant read` also says `write`. It therefore gives `update` only to a new writer, and never widens an existing writer's grant.
Before finalization, a revocation of `update` is refused. It has its own field, which a coordinator of 0.2.0 refuses instead of ignoring.

**Tests:** `WriteGrantScenarioTest`, and `AdminTest.writeGrantOfAnEarlierClientIncludesUpdate`.
