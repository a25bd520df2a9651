# Catching up after a restart

## Problem

On 30 machines, `a3f7dc44` had opened its ranges 6 to 11 s after a restart of all nodes. The median server then saved only 1,300 to 3,600 rows/s for 4 s, and the slowest for 12 s, with a busy event loop. New rows arrived at 6,667 a second.
The disk threads were reading throughout that time. The writes that failed were the oldest ones, although younger ones on the same servers were saved.

## Method

One server with one core owns 200 ranges, and takes the fleet load of 4,000 clients. Two more servers only hold replicas. The owner is killed, and starts 7 s later.
**A cluster that has run for 40 s does not show the problem.** With several runs in each range, from 20 s of a load of 50,000 rows/s, it does.
A trace of each client's requests, printed when it sent a row that was 4 s older than the others', found the faults of order.

## Changes

| Finding | Change | Gain by itself |
|---|---|---|
| The compaction policy read one footer of each range every 2 s, and then started merges. Paced flushes took 10 to 20% of the CPU, because the log grew three times as fast as usual. | `CatchUpMonitor` defers those, and relocations, while the server replays or has a backlog, and for as long again. The limit is 30 s after a replay last started or ended, because one can [wait for disk space](../../bugs/failover/blocked-replay-keeps-cluster-full.md). Repairs, purges, and the flushes and merges that a limit requires do not wait. | One pair: the backlog ended after 10 s instead of 23. In that slow run, the probes also timed out. |
| A server that replays needs about 3 s to answer 4,000 new connections, which was the timeout of a client's probe. In two of six runs, nearly every client connected twice. | A probe of a port that was closed waits for a third of the delivery timeout. | No later run with 4,000 clients repeated its probes. Most earlier ones had not either. |
| A flow had to prove cheap before its batches ran from the intake queue. After a restart all flows are new, so the requests with the oldest rows were split into queued tasks, which cost more and time out. | A new client's batches run at once if their ranges are cheap. | In one profile each, queued tasks fell from 36% to 2% of the loop in the backlog's first pass. |
| Rows that had moved from another server, or were refused as overloaded, waited for a credit that was queued by the age of younger rows. One traced row lost 5 s. | The client renews its credit request when older rows become ready. | Only `OutageTest` shows it alone. |
| Credit requests searched the map for each range's quota, which was 5% of the loop. | They ask the range. | Not measured |

The first four changes together then alternated three times with a build of the same commit without them. No write failed. Other work shared the machine's memory and caches.

| | Without | With |
|---|---|---|
| The last second with a p99 of 500 ms or more | 14; 12; 11 | 11; 9; 11 |
| The best second's rows | 21,000; 21,500; 29,600 | 31,100; 33,400; 37,500 |

The third run with the changes saved its first rows 1 to 2 s later than the run without them.

On 30 machines, the three runs with the deferral failed no write in six restarts, against 67,699 in the two restarts before it. Their p99 was under 500 ms after 21 to 29 s, instead of about 40.
They also had other changes and milder hosts, so they isolate nothing. **The target of 15 s is not met.**

The cost is that a segment which has lost a replica can wait up to 30 s for the flushes that release it, instead of 5 s after the replay, if its server has a backlog.

## What failed

- **Deferring the flushes of replays.** They must start within 15 s of the open, and the memtables had grown to 210 MB by then. With twice the density in the last 5 s, a second backlog lasted 3 s.
  Redrawing each due time in the rest of the period made it 7 s on a slower day, and 30 machines showed the same. A flush is cheaper during the backlog, when requests carry ten rows each.
- **Ending the deferral with the backlog.** Merges then started while the server was still flushing and compiling. The longer deferral was not measured alone.
- **Holding credit requests until any range takes writes.** With its log's holders 7 s late, a server spent half of its CPU on refusing 4,000 writes a second. But in a usual restart the fence ends before most clients have connected, and one pair showed no difference. It was never merged.
- **Running the batches of a new range at once too, until two steps in succession are slow.** A starved server refuses the oldest rows in its first seconds, because their ranges' tasks time out in the queue.
  In three alternating runs of three clusters, with a third of a core, it refused hundreds of rows with either rule: cold steps really are slow. It was never merged.

## Wrong guesses

- **Duplicates and tiny batches** are not the cost. A backlog's requests carry 8 to 17 rows, and almost no row arrives twice.
- **A falling median beside a p99 of 30 s** is mostly a few servers without capacity, and not starvation within a server. On a third of a core, a server kept its order with a backlog of 28 s, and failed no write.

## What stands in the way

1. **The gets that waited through the outage** read the footers, filters and indexes of nearly all runs: 2,000 reads, which take half of the loop for 1 to 4 s. Serving writes first would only move that work to a time with less spare CPU.
2. **Cold code.** A row of the backlog takes 17 to 25 µs of the loop, whose profile is flat. The first use of direct memory is a tenth of that, and credits a sixth.
3. **After the backlog, requests carry 1.3 rows again,** while the replays are flushed and the compilers run. On 30 machines the p99 then stays near 1 s for another 5 to 10 s.
4. **A credit covers about 9 s of one client's rows,** so the oldest row ages for 3 to 4 s more during the first pass over all clients.
5. **A starved server still refuses some of the oldest rows as overloaded,** and each refusal costs them a backoff and a credit. On 12 machines with TLS, the listed failures had been attempted two to five times.
6. **`SaturationScenarioTest` and `ColdCounterScenarioTest` still fail.** Their causes are [the pages of a log read](busy-recovery.md#what-stands-in-the-way) and [the client's admission](failover-at-300.md#what-stands-in-the-way), which these changes do not touch.
