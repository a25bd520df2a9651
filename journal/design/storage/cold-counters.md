# Loading cold counters

## Problem

A waiting batch started a separate load for each of its next 4,000 mutations. Each load held whole blocks, nothing bounded their number, and a
batch's timeout freed its budget but not its loads. In `bin/rowshard-check stress BILLING_REPLAY` at commit `83e3440`, 50,687 of 1.2 million increments
failed, a server was evicted, and another table's p99 was 14 s.

## Design

| Question | Choice | Rejected |
|---|---|---|
| What waits? | A cursor into the batch. Requests are created only once a round has its memory. | A queue of per-key loads, which itself grows with retries. |
| Where do results stay? | With the round, until its last load is closed. Only the named cells are kept. | In the LRU cache: a backlog larger than the cache evicts results before their use. |
| How is memory divided? | A round takes at most a quarter of what is free, as in a switch with a shared buffer. | Fixed reservations in arrival order: a single cold increment would wait behind every large round. |
| Sizes of appended cells are unknown before the read. | Read-ahead stops when its allowance is used up. A current mutation that does not fit repeats in an exclusive round. | Reserving after the read, or waiting for more while holding some, which can deadlock. |
| What if a read fails? | Only the requests that needed that block fail. | Failing the round: one corrupt block would stop every batch that reads ahead into it. |

A result is valid beneath the run that was newest when its round began, so a flush during the round does not invalidate it.

## Measurements

All runs shared a 32-core machine whose load average is in the last column, so only large differences mean anything. Runs of up to 30 s saved all increments.
In the two longer ones, 2,936 and 118,359 reached the delivery timeout. No run had an eviction, a crash or a wrong answer.

| Code | Replay, s | Other table's p99, ms | Load |
|---|---|---|---|
| Rounds, before the server's fair scheduler | 16, 13 | 354, 200 | 50 |
| With the scheduler | 15, 11 | 279, 164 | 30, 41 |
| Narrow read-ahead rows not cached; a hash map instead of a tree | 11, 13, 31 | 125, 138, 253 | 53, 42, 84 |
| The same with rounds a quarter as large, not kept | 16, 24 | 81, 190 | 41, 51 |
| Rounds planned in steps and sorted in the background | 23, 19, 16 | 321, 148, 159 | 60 to 117 |
| Buffers reused | 29, 32 | 189, 220 | 97 to 167 |
| One run searched at a time, so that rounds may be twice as large; not kept | 26 | 240 | 57 to 80 |

The guess was that planning 8,000 cells takes a few milliseconds. In a profile it was a third of the event loop's samples, all in one task for each
round. Smaller rounds shorten that task but share fewer blocks, so the work is divided into steps instead.

Young collections took 11 to 15% of the wall time, in pauses of 10 to 50 ms, and a write needs three servers. The replay read 3.6 GB of compressed blocks in
358,000 reads and 1,100 rounds. Reused buffers lowered the collections from seven to four per second.

## Repeated work under overload

The number of rounds rose from 1,100 to 1,500 as the machine got busier, and allowing larger rounds did not lower it. The server refuses a batch
after 500 ms, which closed its load and discarded the read-ahead. The slower the server, the more of its reads were useless.

`SuspendedLoads` now keeps the load open for 2 s, charged to the client's request memory, and the retry takes it over. Keeping finished rounds in the
storage engine was rejected by argument: it does not know when a round has been used, and a waiting load would still lose its position in the queue.
The cost is that a client that never retries holds a round's memory for those 2 s.

That cost also hit a client that did retry. After its attempt had timed out it reconnected, and the load was kept for the closed connection. If that
load had the server's one exclusive round, the retry and every other exclusive load waited for 2 s (seed 5007062 at `9502820b`, whose client had a
delivery timeout of 1.1 s). A load now ends with its connection.

`taskset -c 28-31 bin/rowshard-check stress BILLING_REPLAY --servers 3`, alternating, on a shared machine with a load average of 50 to 95. Those
four cores cannot finish the replay within the delivery timeout. The second version also has the four commits up to `f065a8e`.

| | Load closed at a refusal | Load kept |
|---|---|---|
| Saved, of 1.2 million | 383,739; 313,334; 259,785 | 683,517; 857,701; 848,578 |
| Run KB read per saved increment; 3.0 without overload | 11.4, 12.4, 13.8 | 3.3, 3.7, 3.3 |
| CPU seconds of the nodes | 115, 119, 122 | 113, 112, 111 |

## What remains

The target of 100 ms for the other table was met in only one of the runs above, and none had a quiet machine.
