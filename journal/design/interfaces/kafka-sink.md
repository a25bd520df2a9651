# The Kafka Connect sink

A consumer of 34 lines billed exactly through crashes, but it had no mapping, no dead-letter queue, and no order after a failed write. One event that was 25 hours old stopped it at every restart.

## Order through retries

The client applies a row's writes in order, but a write that fails does not stop the later ones. A timeout, `BUFFER_FULL` or `TIME_UNCONFIRMED` can fail append A and save append B. Repeating A then stores BA, for good.

| Option | Verdict |
|---|---|
| Flush each batch, and repeat its failures | The order breaks inside a batch, and each batch waits for the slowest server. |
| Rewind the partition after a failure | Right for puts without keys. B's key is used, so appends still end as BA. |
| Chain writes with a condition on an offset cell | It adds a cell to the user's row, needs the grant `read`, and a false condition uses up the key. |
| One write in flight for each row | Always right, but a busy counter would get one increment per round trip. |
| That, except for consecutive increments and for mutations without keys | Chosen. Increments commute. For the others, a failure repeats everything that was sent after it. |

The remaining cost is one keyed put, delete or append per round trip for each row. Removing it needs a server that refuses a session's later writes to a row after a failed one.

## Former owners

Kafka fences a paused task's commits, but not its writes. Keys on counters alone are not enough: a replayed delete removes increments that are duplicates by then, and a late put restores an old value.
Timestamps order only puts, because a delete never hides a later put. So puts and deletes have keys too, by default. With the rule above, every task uses a key only after those before it, so the first uses are in order whoever makes them.

A key without an event time would spare old backlogs `KEY_EXPIRED`. But a replay across the retention would then apply the older puts and skip the newer ones, so every key has a time.

## Positions

Offsets repeat in a re-created topic. With the timestamp only as the event time, the new records would fail with `KEY_CONFLICT`, or count as duplicates before an upgrade is finalized. With it in the key, they are new events.
The connector's name is not a part, because a renamed connector reads the topic again and would bill it twice.

## Connect's behaviour

- It waits for dead letters before `preCommit`, so the task itself waits for those that it reports there.
- An exception from `preCommit` rewinds the consumer and does not stop the task. The task keeps it for the next `put`.
- An idle task gets no `put` until the next commit, so retries need `context.timeout`.
- It keeps a batch that the task refuses with `RetriableException`, or that batch's offsets, across a rebalance. So the task accepts every batch, and pauses its partitions instead.
- A pause or resume wakes the consumer up. Inside a rebalance, that leaves stale offsets, [discards a poll's records](../../bugs/kafka/wakeup-discards-a-poll.md), or skips `open`.
  We first expected that accepting every batch would suffice, and the simulation refuted that at its ninth seed.
- A wakeup also discards the task's poll timeout, and a resume calls no method of the task. A task with paused partitions then waits until its next commit.

## Expired keys

`KEY_EXPIRED` was an invalid record, so that one old event could not block a tolerant task. But a long outage expires the whole backlog. The sink cannot tell the two apart, so it stops, and `skip.expired` is the operator's decision.

## Final rejections

An increment or append that its row rejects must stay rejected once it is a dead letter.

| Option | Verdict |
|---|---|
| Servers store every such rejection under its key | It needs a format and a finalized cluster. It also breaks every program that repairs a row and repeats the write, including a Kafka task without a tolerance. |
| Servers store it on request | It needs the format, a protocol field and a method of the client. |
| The sink uses the key for a delete of an empty column range, before it reports the record | Chosen. It works with every release, and needs no further grant. |

If that delete conflicts, another owner has used the key meanwhile, and one more attempt of the record gives its outcome. A replay's conflict is followed by the same delete, which is a duplicate if the record was rejected before.

## Premature records

A record whose table is absent, or whose time is over a day ahead, can become valid, and no marker can use up its key. Once it is skipped, a replay applies it after later records.

| Option | Verdict |
|---|---|
| A marker without an event time | It lasts one retention, and refuses the corrected resend of an event whose time had the wrong unit. An absent table has no keys at all. |
| A marker with the future time | A lost run with it would refuse all current events until that time. |
| Compare the time with the Kafka timestamp | It is the same in each replay, but rejects valid backfills, and misses the default `event.time`. |
| List the skipped offsets in the commit's metadata | A rewind erases it, and that is what an operator does after creating the table. |
| Stop the task, unless `skip.premature` is set | Chosen, as for expired keys. A time after the year 9999, as with a wrong unit, never becomes valid, so it is still skipped. |

## Connect's private fields

The API hides two things that the guarantees need: the outcome of a dead letter that Connect itself sends, and the consumer. `WorkerAccess` reads them by reflection.
The alternatives were to refuse every tolerant connector with a transformation, and a table of the sink's own, which every connector would have had to create and be granted.

`MappingGuard` stores a hash of the mapping, and an end of the written offsets, in the metadata of the committed offset. An exact end before each write would cost a commit for each poll.
So the first write after a commit raises the end to infinity, and the next commit lowers it to what was written. A task that inherits infinity replaces it by the log's end at its first fetch.
A task that refuses a partition first commits what it has written to the others, which the former mapping could not replay. Checking the whole group before the first write would refuse a live change while an old task still runs.
The converters are not in the hash, because changing them is the remedy for several errors that stop a task, and their settings hold credentials that rotate.

## Values across an upgrade

A record that one release wrote can be replayed by the next. If only its cells differ, the replay fails with `KEY_CONFLICT`, and is reported. If its table, row key or idempotency key differed, it would count twice without any error.

| Option for a floating-point number in a key | Verdict |
|---|---|
| Plain notation, as in cells | A replay counts twice, a counter continues in a second row, and a delete misses the first. |
| Plain notation, after a probe of the former key | It prevents only the first of these, and doubles such writes for good. |
| Reject the record | A connector would stop at its first large or small number. |
| Keep the exponent | Chosen, as `Notation.KEY`. |

A [null inside a key's JSON](../../bugs/kafka/upgrade-changes-struct-row-key.md) is rejected instead, because keeping the former text would give two distinct keys one row.

## Tests

`WorkerSimulationTest` runs the task in Kafka's own `WorkerSinkTask`, with models of the consumer, the table and the dead-letter queue. `StoredValuesTest` checks that distinct values give distinct bytes through the real converters.

A seeded model runs several owners of one partition against failing writes. It fails if keyed writes are pipelined. At first it passed with a scheduler that repeated only the failed puts, because the model
handled each outcome before the next arrived. It now lets outcomes accumulate, and catches that too.

## Speed

The target is 80% of the Java client's rows/s. Each figure is the ratio of one round, for one task against one client and 500,000 rows. The load average was 50 to 70 on 32 cores, so the steps are within the noise of each other.

| Step | Puts without keys | Increments | Puts with keys |
|---|---|---|---|
| First version | 0.77, 0.69, 0.78 | | |
| The consumer gets the system's socket buffer and fetches of 4 MiB | 0.85, 0.76, 0.79 | 0.82, 0.84, 0.86 | 0.78, 0.74, 0.81 |
| A pending row's hash is computed once | 0.89, 0.83, 0.99 | 0.81, 0.90, 0.84 | 0.77, 0.70; the run was ended before its third round |

Runs of 150,000 rows last about a second, and gave 0.53 to 0.65 for puts and 0.67 to 0.87 for increments with the first version.
Of 137 samples of the task's thread, Connect's conversion had 66, the consumer 20, and the sink 49, of which 20 were in the map of pending rows. So two thirds of the limiting thread is work that the Java client does not have.

## Exports in parts

Parts that divide the current range map overlap or leave gaps if a range splits between their starts. So a row's part may depend only on its key and on the flags.

| Option | Verdict |
|---|---|
| Equal slices of the key space | Real keys share a prefix, so one part would get them all. |
| A plan that the first part stores in the cluster | Readers would need a write grant, and the plan a lifetime. |
| A hash of the key | The default, because it needs nothing shared. Every part reads all rows. |
| A saved range list | `--ranges`. Each row is read once. It is right with any list, so it needs no check against the cluster. |

## Rules and figures of release 0.3.0

The task's thread also fetches and parses the records, so it is the limit of one task. For a high rate, add tasks, and set `consumer.override.receive.buffer.bytes=-1` and `consumer.override.max.partition.fetch.bytes=4194304`.

`kafka/run-benchmark NEW_DIRECTORY 500000 1 PUT INCREMENT KEYED_PUT` writes the same rows alternately with one Java client and with one task that has these settings and reads JSON.
Three to five rounds ran with three servers, on 32 cores that other work kept busy.

| Workload | Client, rows/s | Sink, rows/s | Ratio |
|---|---|---|---|
| Puts of 1 KB without keys | 134,000 to 163,000 | 118,000 to 146,000 | 0.83 to 0.99 |
| Increments | 263,000 to 293,000 | 213,000 to 265,000 | 0.81 to 0.90 |
| Puts of 1 KB with keys | 75,000 to 106,000 | 58,000 to 84,000 | 0.70 to 0.81 |

With the exact JSON converter, at `2ca916dc`, the ratios were 0.84, 0.88 and 1.34 for puts without keys, and 0.88, 0.90 and 0.77 for increments. Puts with keys had 0.77, 0.81 and 1.03, and in a second run 0.97, 0.83 and 0.88.
The load average was 20 to 100, and the ratios above 1 are rounds that slowed the Java client. So every median meets the target of 0.8, and two of twelve rounds miss it.
Of 366 samples of the task's thread, Connect's conversion had 178, the consumer 56, the client's `tryWrite` 40, and the sink's own code 86. We changed nothing.
