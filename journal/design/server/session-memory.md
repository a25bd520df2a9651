# Session memory

A range keeps a high-water mark for each client, and the unacknowledged outcomes of its increments and appends. Both were sampled
once a tick against one pool, and only new writes were checked.

## The problems

- Each half of a split restored the whole checkpoint, and no restore reserved memory. The outcomes of killed clients doubled with
  each round of splits, until every server exited with `OutOfMemoryError`, also after a restart.
- Outcomes of vanished or idle clients stayed for 10 minutes, and a move restarted that time. They refused other clients' increments.
- Marks of closed clients stayed until their deadline, and a uniform load could use only half of the pool.

## Options

Only the chosen ones were built; the others were rejected by reasoning.

| Question | Chosen | Rejected |
|---|---|---|
| What does a split do with outcomes? | Each outcome has its row key, and a half keeps its own. Older outcomes without a key stay in both, until they are evicted. | Dropping them makes a retry during any split `UNKNOWN`. Sharing them between the halves ends at the first move. A key prefix fails for keys that share it. |
| How large is a restore? | The manifest states it, and the log records are measured. An older manifest counts as a quarter of the pool. | The checkpoint's stored length is no bound, since equal counter values compress. A fixed number of concurrent opens lets unreadable ranges block the rest. |
| What if it does not fit? | The range waits for evictions. One restore may exceed the pool, so new sessions cannot starve it. | A waiting restore that blocks new sessions locks out the whole server. |
| Which outcomes are evicted? | The largest product of size and age, after 5 s. | Oldest first takes the few outcomes that a live client keeps to resolve. Largest first takes a bulk client in a failover. |
| What records an eviction? | A floor of that session. The range's floor rises when it expires, or if the session was small anyway. | With only the range's floor, one client with a 1 h timeout makes every `NOT_APPLIED` resolve `UNKNOWN` for an hour. |
| When is a client idle? | After 2 s without a write to any server. | Counting only increments and appends made a fleet client acknowledge most of them separately ([server-cpu.md](../../measurements/server-cpu.md)). A timer for each server: a fleet client sends an increment to each of 300 servers every 12 s, so it would add 7% to its requests. |

Marks are never evicted: that raises the expiry floor into the future, which refuses clients with shorter timeouts. A closed client
releases its marks only if no attempt was ever unanswered. Without that condition the simulation finds doubled increments.

## Wrong guesses

- The first eviction skipped recent outcomes and took the next candidate. While large outcomes were recent, one large demand evicted
  every small old one. The demand now waits for the best victim.
- Replacing a single small outcome with a floor frees nothing. Such a session now raises the range's floor at once.
- Admitting an oversized outcome only into an empty pool evicted everything for it. Its demand is now capped.
- Refusing the retry of an evicted outcome also refused the rest of its batch, so each row took a round trip, and the client's later writes
  waited behind them. The answer is now `UNKNOWN`, and the batch continues.

## Measurements

Real processes on one shared 32-core machine, at load averages of 30 to 100, one run each unless stated. Rates are therefore noisy.

| Load | 0793b80 | Now |
|---|---|---|
| 32 clients are killed during increments, then 100,000 puts/s split the table; 4 servers of 384 MiB | Sessions grow from 17 to 548 MiB, and all four servers exit | 16 MiB at the kill and at 72 ranges; no put fails |
| A start on the directories of that crash | Two servers exit within 25 s | All 32 ranges open within about 20 s, at up to 73 of 77 MiB a server |
| 440 clients each flush 8,000 increments and vanish; 4 servers of 384 MiB | The 127th fails after 30 s | All finish with the right counts, at 30,000 to 88,000 increments/s, and 38 MiB a server |
| Clients each save one increment of up to 30,000 columns and idle | The 81st is refused, and after 173 one of 7 columns | 300 are saved, then one column in 50 ms; under 1 MiB remains |
| 250 clients/s put 800 rows and close, with a timeout of 5 minutes; 3 servers, 240 ranges, 100 s | 120 MiB a server; new clients are refused from 153 MiB | Under 1 MiB a server |

A second run of the vanishing clients fell from 132,000 to 55,000 increments/s, with dips to 33,000, while servers counted 158,000 refusals for 3.5 million rows.
With servers of 2 GiB and no eviction it also fell, from 178,000 to 67,000. The cause was not found; the load's one JVM keeps all 440 clients.

## What remains

- Marks of clients that vanish stay until their deadline. When they fill the pool, they are now [spilled to disk](../../bugs/open/vanished-clients-lock-out.md).
- Outcomes are protected for 5 s, so vanishing clients can add at most a tenth of the pool a second: about 180,000 small increments/s
  on a default server.

## The resulting rules

| State | Limit | Without capacity | Freed |
|---|---|---|---|
| A client's high-water mark in a range | A range must leave four times its marks free. | The range refuses new clients, and does not split by itself. | At the deadline of its last write, or when the client closes and all its requests were answered |
| The outcome of an increment or append | Half of the pool. A client must leave twice what it holds in the range free. | Outcomes are evicted. Until then the increment or append is refused. | When acknowledged, or 10 minutes after its deadline |
| A range that opens after a split, move or crash | The size in its manifest, plus that of its log records. One range at a time may exceed the pool. | Outcomes are evicted. Until then the range waits. | |

Both halves of a split keep every mark, and each keeps the outcomes of its own rows.

A batch acknowledges its client's earlier outcomes in its range. A client also acknowledges all its outcomes on a server after every 256 KiB of them,
after 2 s without a write, and when it closes.

Eviction takes a client's outcomes in one range, by the largest product of size and age, once they are 5 s old.

## An eviction that went too far

Seed 6046473 at `adfeb853` left a `resolve` undecided. A session that held 136 KB of outcomes needed room for twice that, more than the limit. Its own
outcomes were evicted first, but the requirement had been computed before, so those of every other client followed. It is now computed again after each eviction.

## Rules and figures of release 0.3.0

To recognize a retry, each range keeps a *session* for each client that writes to it. A session has two parts, which share the session pool.

### Sequence numbers

The first part is the highest sequence number that the range has seen from the client. The range keeps it until the client closes, or until the last deadline of its writes.

If the pool is full and these numbers take over half of it, the server *spills* some ranges, idle ones first. It flushes them, and keeps their numbers only on disk.
A spilled range still serves reads, but its next write waits until the numbers are read back. Spills end once all numbers fit again.

If `rowshard_server_session_spills_total` keeps rising, share clients, shorten `deliveryTimeout`, or raise `memory`.
A range whose own numbers take a fifth of the pool refuses new clients. At `memory=256MiB`, that takes about 98,000 clients within one `deliveryTimeout`.

### Outcomes

The second part is the outcomes of the client's increments and appends, so that a retry or `resolve` gets the original answer. The range keeps an outcome until the client acknowledges it, or for 10 minutes after its deadline.

When outcomes fill half of the pool, the server evicts those of the largest and oldest sessions, which `rowshard_server_session_evictions_total` counts.
A retry or `resolve` of an evicted outcome ends as `UNKNOWN`. The write is never applied again.

A client with unresolved writes protects their outcomes by *claiming* them from their servers every 2 s. A claim lasts a minute, and claimed outcomes are evicted only while they are over half of all outcomes.
A client that is cut off cannot claim. If a range moves or restarts after heavy eviction, any client's `resolve` may return `UNKNOWN` instead of `NOT_APPLIED`.
