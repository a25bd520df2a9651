# A range that its owner cannot open

## Problem

Failure detection judged only servers. One that sent heartbeats and committed to its own log was healthy, even if it failed every
attempt to open a range, for example because it could not reach the holders of the previous owner's log. The range then stayed
unavailable until an operator moved it. The same symptom has a cause that no move cures: too few replicas of that log are up.

## Options

| Option | Why not, or why |
|---|---|
| The owner releases the range after some failures | Needs no new message, but no server knows who else has failed, so the range would circle at a constant rate. |
| The coordinator moves any range that is not open after a timeout | Cannot tell a failure from a long recovery. After a restart it would interrupt recoveries that were about to succeed. |
| Evict the owner | Recovers 200 healthy ranges to cure one, and evicts every server in turn if the cause is common. |
| The owner reports each failure, and the coordinator moves the range on a new one (chosen) | A release of an unopened range already existed, so no stored state is new. |

The timeout doubles for each owner. In `OpenFailureScenarioTest`, a range that nobody can open moves 5 times in 250 s, and opens
within 4 s of the end of the fault, because its owner never stops retrying. With one failing owner it is open elsewhere within 12 s.

## What was missed at first

- The test expected 10 s, and failed. An attempt whose fence gets no answer takes 5 s, and the 5 s timeout starts at the first report.
- After a restart with many holders still down, every range fails, and all 60,000 would have moved off their runs. Moves are now
  limited to 256 in 5 s, and stop while servers are awaited. This was found by reading, not by a test.
- A server that opens nothing has the fewest ranges, so the balancer would refill it at once. It is quarantined, but only when
  another server has opened the range, which shows that the cause was local.

## Not covered

A server with a lasting local error received a few ranges after each quarantine. It now repeats its last failed read, and its quarantine lasts until that succeeds (`QuarantineScenarioTest`).
An error that is no read, or a new log or coordinator, still lets the quarantine end. A [later fix](../../bugs/failover/hung-open-keeps-range.md) covers a flush that never ends. The random simulation reaches the move in about 2% of seeds.

## The resulting limits

Once another server has opened the range, the owners that failed receive no range for 10 s, doubled for each repetition. At most 256 ranges move in 4 s.
