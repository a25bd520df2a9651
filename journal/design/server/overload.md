# A saturated server

## Problem

After a rack's loss or a restart on 30 machines, servers without spare CPU made gets wait for 17 to 26 s, and their backlogs took over 30 s to clear. [The first analysis](../failover/slow-survivors.md) had no profile.

## Method

Four servers run as processes on tmpfs, with 3,000 clients and 14,000 rows/s of the fleet shape, and with balancing and eviction off. After 35 to 40 s, one server is pinned to a core and runs for a fixed part of every 50 ms, its *duty*.
It keeps up at a duty of about 18%. A second load pins all of three servers to one core, at 12,000 rows/s.

A *pair* runs both versions at once, one time, on a machine with a load average of 75 to 170. Pairs show large effects only.

## Where the time went

With all three servers on half a core, they saved 1,100 to 3,400 rows/s at 160 to 600 µs each, against 80 µs without overload. Of about 3,100 samples of one server:

| Work | Samples |
|---|---|
| The relay's answers to keep-alives | 698 |
| Credit requests and their responses | About 150 |
| Refusals at the batches' timeout | 53 |
| Reading write requests, and queueing their batches | 42 |
| **The schedulers' steps, which apply the rows and serve the reads** | **30** |

This is a receive livelock. Each iteration of the loop read all arrivals, and then gave the schedulers at most 40 ms of wall time. Queueing or refusing a batch of one row costs about as much as applying it.
A batch that waited 500 ms was refused, which closed its client's window, so its rows then needed a credit request and a second transfer. Reads had 16 or 32 slots for each iteration, at 2 to 7 iterations a second.

## Changes

| Change | Gain by itself |
|---|---|
| `IntakeQueue` holds requests of up to 32 KiB unparsed and without a timeout, and their batches then run without being queued. A request's group stays open for a quarter of that wait. | Three servers on half a core, one pair: refusals fell from 700-2,000 to 0-60 a second, failed writes from 4,811 to 184, and the p99 of gets from 22 to 8.6 s. The two parts were not separated. |
| Read slots grow with the iteration, as the slices do. | Not measured alone. With the first change, at a duty of 20%, the slowest get took 1.3 s instead of 5.1. |
| Windows close only after a wait of 2 s in that queue, and credits aim at a wait of 1 s there. | With the first change alone and a closure at 1 s, the p99 reached 15.7 s at a duty of 20%. A closure at 4 s gave 8.1 s. At 16%, the p99 of the last 20 s was 3.4 to 6.0 s before all changes, 0.2 to 1.8 s with a closure at 1 s and a target of 0.5 s, and 0.1 to 1.4 s with 2.5 and 1 s. |
| The queue gets three times the time of the queued batches. | Beside a burst, another table's mean wait in it fell from 110-430 to 27 ms. This corrects the first change, in which it had waited for all cheap batches. |
| A client asks its map poll's server for a keep-alive at most once in twice its usual reply time. | Three servers at a duty of 55%, two pairs with exchanged cores: the worst p99 fell from 18.9 and 14.7 s to 8.1 and 10.0 s. A large cluster spreads these keep-alives, so it gains less. |

`cd3d2549` and `0589eb3d`, which has the first four changes, then alternated three times on a quiet machine, with one get for 20 writes. **The gains were much smaller than in the pairs.**

| | `cd3d2549` | `0589eb3d` |
|---|---|---|
| Duty of 12%: the median second's p99, s | 9.4; 7.5; 10.7 | 6.6; 6.7; 9.4 |
| Refused rows a second | 231; 246; 525 | 0; 0; 0 |
| CPU for a row, µs | 53; 47; 51 | 45; 49; 55 |
| Slowest get, s | 1.3; 2.2; 2.9 | 1.8; 1.7; 1.6 |
| 6% for 6 s, then 19%: the worst p99, s | 13.6; 12.1; 14.2 | **17.8**; 10.0; 12.1 |
| Seconds at 19% until the p99 stayed under 500 ms | 26; 15; over 30 | 28; 27; 17 |
| Slowest get, s | 3.1; 1.8; 2.8 | **8.0**; 2.3; 2.9 |

No write failed in those runs. So the changes remove the refusals and the collapse of a server that competes for its core, but do not raise the capacity of a server that is only paused.
In one pair of three servers at their peak, synchronous writes saved 6,269 rows per CPU second against 6,555, and a bulk load 117,581 against 101,744. Both differences are within the noise of a pair.

## What failed

- **Time slices within an iteration.** They ran every 2 ms, like the results of background tasks. The loop's lag rose from 0.1 to 0.5-1.0 s, and the p99 of gets from 2.5 to 5.3 s, because replies, appends and timers wait for the iteration's end. The backlog must wait in a queue, and the iterations must stay short. This was never merged.
- **The credits' target of 125 ms.** It is below one iteration of a starved loop, so the limit stayed at 2 MiB for each round trip of about a second.

## Wrong guesses

- **Log groups** did not rise under overload. They fell from 35 or more to 7-15 a second, because the iterations were long. The 100 to 200 on the machines belong to a server that is late, but not saturated.
- **Repeated datagrams** last only for the first seconds, after which the clients stay on TCP. They do double the arrivals when replies first take 150 ms, and the p99 then rose to 0.5 s for a few seconds. That was not changed.
- **Slow gets were not refused.** The read scheduler served fewer than arrived.

## What stands in the way

1. **A saturated server already pays only about 50 µs for a row,** against 65 to 80 at a duty that suffices. Larger requests save little more, because each row is in another range. A backlog of 6 s at a spare capacity of a third therefore needs about 20 s.
2. **The loop gets only 35 to 45% of a starved server's CPU.** The compilers take 15 to 25%, the relay 15 to 25%, and flushes most of the rest.
3. **The two expected failures of `SaturationScenarioTest` remain.** The simulator charges their cost when a frame is received, before any scheduler.
4. **`FullBufferScenarioTest` is a [choice between blocking and failing rows](../client/client-backpressure.md),** on which no server has an effect.
