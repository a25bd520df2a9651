# Quotas

## Problem

An operator could not bound one table's writes. A limit must hold for the cluster under uneven load, keep the order of each range's rows, and slow its writers without failing rows or delaying other tables.

## Options

Only the chosen options were built.

| Question | Rejected | Chosen |
|---|---|---|
| Where rows wait | On the server. They would hold back the other tables of their request, take request memory, and count as the server's delay. | In the client. The refusal is a plain `RETRY`, so duplicate detection and clients of 0.2.0 need nothing new. |
| Who goes next | Waking all waiters for each token. Thousands would probe for one row. | A queue of credit requests, and an allowance that is reserved for each in turn. |
| Division among servers | Equal shares, which give one hot range 1/300 of the quota. Leases of tokens, which end with the coordinator. Shares in proportion to backlogs, which give a small writer the delay of the largest. | Max-min shares of the demands in heartbeats. One grows only after others have shrunk. |
| Units | Rows and bytes at once, which needs two divisions. | One unit for each quota. |
| Backpressure | The client's buffer. At 1,000 rows/s, 32 MiB of small rows take minutes. | A limit for each table, of about 2 s of its progress. |

## Measurements

Four servers on a busy machine, one run of 20 s each. One thread writes 1 KB rows as fast as it can, 80% of them to one range of 16, and a second one writes another table synchronously. No write failed, and every counter was exact.

| Client and quota | Saved rows/s after the first second | Rows sent for each saved | Other table, p50 and p99 |
|---|---|---|---|
| This release, 2,000 rows/s | 1,898 to 2,006 | 1.02 | 4 and 32 ms |
| This release with `BLOCK`, 3 MB/s | 2,544 to 3,744, mean 3,010 | 1.06 | 3 and 32 ms |
| 0.2.0 with `BLOCK`, 2,000 rows/s | 1,670 to 2,144 | 36 | 30 and 140 ms |
| 0.2.0, 2,000 rows/s | 1,655 to 2,046 | 42 | 27 and 54 ms |

The old client ignores allowances, so the last two rows show what those gain.

## What failed

- **Stalled ranges at first left the table's limit at once**, so that a dead server would block no writer. During a failover the writer then filled half the buffer, and its further rows failed.
- **Exempting them only while unthrottled** failed too. A range stayed stalled until it saved a row on time, which a throttled one never does. It now recovers with its first allowance, and stalled rows count until they are 7.5 s old.
- **A new client connects lazily**, and could fill its buffer before it knew of any quota. Its blocking writes now wait for the first map after 16 KiB.

## What remains

A quota that is set or lowered while a client has a full buffer can make those rows time out. So can `tryWrite` before the first map. Clients of 0.2.0 waste bandwidth.

## The gateway's memory

A stream that waited for a quota held its request's memory. With 150 streams at a quota of 50 rows/s, the requests filled the budget, and a put to another table had no outcome for over 40 s.
A stream now waits only while half of the budget is free, and otherwise gets `BUFFER_FULL` for the throttled table. Failing every blocked write at that point would also have failed bulk loads without a quota.

## Rules and figures of release 0.3.0

### Quotas

A burst that saturates a server's CPU delays all tables despite the credits, so give a bulk load a quota.
Each server has a token bucket for its share of a table's [quota](../../../docs/guide/cli.md#quotas). Its heartbeats report its demand, and the coordinator divides the quota by max-min fairness. Without a coordinator, the shares stay as they are.

A row beyond the share is refused, so it never waits on the server. Its client's credit request queues at the bucket, and is answered with an *allowance* of rows or bytes that is reserved for that client.
