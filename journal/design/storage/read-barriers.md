# What a read waits for

## Problem

A read's reply waited until every appended group had committed, whatever rows those held. A burst of writes to one table, or a slow disk, therefore delayed the reads of
all others. In one burst, a dashboard's p99 rose from 25 to 1,280 ms. A later group could also replace the barrier, and the read then waited for that sync too.

## Decision

A reply needs two facts, and they are independent: the state that it reveals has committed, and no recovery had fenced the log when the read took its snapshot.
A barrier proves the second without a disk. For the first, each range knows its last two groups and a 64-bit mask of the rows in the last.

| The last group that may hold the row | The reply waits for |
|---|---|
| Is open | That group, which is appended at once |
| Is appended, but has not committed | All appended groups and a barrier, as before |
| Has committed | A barrier alone, which no later group replaces |

A scan counts as reading every row. With 500 ms disks, a get of another row of the same range now returns within 100 ms (`VisibilityScenarioTest`).
The burst itself was not measured again. A barrier still queues behind appends on its connection, but only for their transfer.

| Option | Why not |
|---|---|
| A read lease | It puts a clock into the safety argument, for about 3% of the CPU. |
| A barrier to one follower | A recovery may fence any single replica, so a barrier must reach all. |
| A mask for each uncommitted group | A range at the fleet shape has about one row in a group, and its previous group has nearly always committed. |
| Let a later group replace the barrier | It would save up to a fifth of the barriers at the fleet shape, by calculation, but those reads would wait for a disk. |

## Tests

Twelve random seeds with `CRASH_AFTER_READ` did not catch `READ_OF_UNCOMMITTED_GROUP`, which omits the second row of the table. Its discarded appends probably also hold back
the barriers on their connections. A scenario with slow disks catches it.

## Can barriers be cheaper?

Reads took 8 to 10% of a server, and the guess was that barriers were most of that. `41e49df9` switched between five variants each second, inside one cluster of three servers with 210 reads/s.
Cells are over 30 windows each, for the servers' loops, TCP relays, log and read threads. The whole cluster took 990 ms/s, and a mean's standard error is about 15.

| Variant | CPU, ms/s: median; mean | Wake-ups/s | Added latency, by calculation |
|---|---|---|---|
| A barrier at once, as built | 502; 520 | 5,088 | |
| No barrier, which is unsafe and bounds any gain | 468; 487 | 4,341 | |
| The relay collects reads for 7 ms | 481; 522 | 5,135 | 3.6 ms on average |
| A group that is due within 10 ms is the barrier | 489; 505 | 4,772 | Up to 10 ms and a sync, for a third of the reads |
| The next group is always the barrier | 460; 489 | 4,380 | 15 ms on average, and a sync |

**Barriers are only 3 to 4% of a server.** The rest of a read is its socket, its relay and its evaluation. The variants that keep the latency of 0.2.0 gain at most 1.5%, which is within the noise, and
the better one makes reads wait for disks again. None was kept; `cd63a556` removed them. The prototype also needs a guard for an idle log, where no group is due.
