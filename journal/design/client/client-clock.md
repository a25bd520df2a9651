# Client: the clock behind deadlines

The median described here was later replaced: servers now report [one cluster time](../coordinator/cluster-time.md). The floor on deadlines has also changed there.

## Problem

Each mutation carries a deadline on the servers' clock, and deadlines must not decrease within a range. Servers refuse a
deadline that is far from their own time. One reading from a clock that is a year ahead would thus raise the floor for good,
and every correct server would refuse that client from then on.

## Options

| Option | Outcome |
|---|---|
| The last reply's clock | Has the flaw above. |
| The local clock | A worker with a wrong clock could not write at all. |
| Start a new session when the estimate steps back | Unsafe: an unanswered write of the old session could apply after a later write of the new one. |
| The median of the three servers heard from last, with the local clock filling empty slots | Chosen. The first write waits for a server that agrees with the median, which costs extra map requests only if some clock is wrong. |

The median does not help if the whole cluster's clock jumps ahead and back. So the floor may fall once it leads by a minute, but
never below the deadline of a write that a server could still receive: a pending one, or one that finished with an unanswered
attempt. An answered attempt cannot arrive again, because a request is valid only once, on its own connection.

A reply that took over a second is not a sample; after a pause of the client, every buffered reply would report the same old time.

## Limit

If two servers' clocks are far ahead and a reply is lost during that time, the client keeps that deadline as its floor. Its writes are
refused, never applied twice, until it is replaced. `RetryTest` covers one wrong server, a wrong client and a whole cluster that jumps by a year.
