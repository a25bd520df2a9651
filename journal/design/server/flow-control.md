# Flow control from clients to servers

## Problem

On 30 machines, commit 0793b80 sent 2,432 bytes for each saved row after a rack's loss, and 10,242 after a restart, against 1,100 when steady.
A refused or timed-out request was repeated with its whole backlog, to servers that were already behind. 273,000 and 4.2 million writes failed.
After a restart each of 4,000 clients holds about 25 KB for each server, mostly one row in each of 25 ranges.

## Options

| Option | Result |
|---|---|
| A client window that halves after a slow reply | Failed 16 client tests. With replies of 1.2 s it shrank to 4 KiB, and a `BLOCK` load missed its deadlines. With 100 recovering ranges on each server it resent 119,963 rows in 12 s instead of at most 3,000, because each range was probed at once. |
| That window without the halving, and with a pause after two closures (commit d635760) | Run A1 below. A client knows neither the server's capacity nor who has the oldest rows. With one row in each range, a probe of each range is the whole backlog. |
| Credits that the server grants (chosen) | The simulation, and the [later runs](../../measurements/fault-schedule.md). |

A credit request names ranges and carries no row. The server holds it until a range takes writes, so retry hints and pacing are gone.

| 30 machines, one run each | 0793b80 | A1: window | A2: window, with a new log and detection |
|---|---|---|---|
| One server: location requests per client | 2.7 | 3.4 | 1.6 |
| Rack: failed writes; location requests | 273,000; 48 | 0; 24 | 100; 20 |
| Restart: failed writes; location requests | 4.2 million; over 99 | 804,000; 120 | 695,000; 37 |

Recovery and the log also changed between these runs, so they do not isolate flow control.
`BacklogSimulationTest` does isolate it: six servers, 300 clients, one seed, both on the same base, with the first correction.

| Bytes per saved row relative to steady; most location requests of a client | Window | Credits |
|---|---|---|
| One server | 1.04; 1 | 1.03; 1 |
| Rack | 1.07; 4 | 1.04; 4 |
| Restart after 13 s | 1.18; 18 | 1.02; 9 |

Without either, the simulated restart sends 9,908 bytes for each saved row, ten times the steady value as on real machines, and fails 7,966 writes.

A bulk load on three local servers saved 232,000 and 282,000 rows/s with the window, and 218,000 and 285,000 with credits, alternating on a busy machine.
Its p99 fell from about 6 s to 3 s.

## Corrections

- **A restarted server looks idle.** Its first answers gave every client a window of 256 KiB, so nobody queued: 1.23 times the steady bytes. Only a write's response now widens a window: 1.03.
- **Waiting was not free.** A held request was renewed every 2 s and caused a keep-alive: by calculation 4,000 round trips a second on a server that is behind.
  One map poll that waits for an eviction now covers the death of any server.
- **The oldest row may be unwritable.** An increment that waited for a replay kept its client at the head of the queue. Only writable ranges now count.
- **Small requests cannot always be permitted.** Clients that have caught up would use the capacity that old rows need. The window closes only while rows older than 2 s wait,
  so a server cannot remain in the state where every request needs a credit.

- **The limit stayed at its minimum.** In two later runs, busy servers took about 512 KiB for each round trip, and backlogs waited 15 to 25 s while gets took under 2 s.
  Slow small requests could lower the limit but never raise it, one cold counter made its whole request slow, and a target for total latency reacted to commits that a smaller limit
  does not shorten. The signal is now the mean wait of a large request's batches, and the minimum is 2 MiB.

The last four came from reading the code beside the runs, and were not measured apart.

## Credits that caused the overload

After a rack's loss on 30 machines, a survivor was catching up at 14.6 MB/s without any credit. Then a counter range opened, and 400 clients asked for a small one.
Two seconds later the server took 3 to 6 MB/s, and most of its limit was unused. The other survivors did the same, and the slowest lagged for over half a minute.

| Cause | Change |
|---|---|
| A step granted 32 credits, and a busy loop ran 10 to 35 steps a second. | A step grants all that the limit permits. |
| The window followed the number of waiters, so it closed, and all 4,000 clients needed credits. | It stays open while the waiting bytes fit the limit. |
| A request was held for half of its oldest row's age. Each write cost up to four empty responses, and seven by calculation. | One hold of 200 ms, then long ones. The poll for evictions runs while a request is 800 ms old. |
| Longer holds make the requested size stale. | A small credit grows with the age of its oldest row. |
| After a restart, requests named 40 ranges, and a lagging server checked 40,000 a second. | A request names the oldest ranges that one credit covers. Not measured on machines. |
| A client that had sent nothing for 2 s counted as idle, and acknowledged its outcomes to every server. | One with unfinished writes does not. |

A long first hold would save another round trip, but delay the reaction to a paused server. Always granting 16 KiB would leave most of the limit unused.
A simulation with 300 clients did not reproduce the avalanche, which needs over 500 waiters, so unit tests cover each rule.

## Decisions by calculation

- Only requests with a credit count against the limit. Otherwise steady small requests could starve the queue.
- A credit for the whole backlog is cheapest, but clients then take turns, and the oldest row is twice as old as with small credits. Hence 16 KiB.

## Related faults

- **Timeouts.** A write was repeated after 3 s although TCP had delivered it. It now waits while the server answers keep-alives.
- **Three seconds after resets.** The probe after a lost connection was reset too, and the next waited for the closed port's backoff of up to 4 s. Other failures now back off from 50 ms. On real processes, over ten faults of 0.5 or 2 s, the last delayed write was saved 13-71 ms after the fault.
- **`BLOCK` missed deadlines** because one slow server collects the whole buffer. Blocking on the oldest row's age is too late: the buffer fills in milliseconds. The limit follows each server's rate instead.
- **Ranges of a bulk load stalled for 11-13 s.** The slowest server has 7.5 s of backlog by design, and each range sent all of its part in turn, which doubles the wait of its oldest row. Ranges now advance by equal fractions. In `BackpressureTest` the longest latency fell from 14.0 to 10.0 s.
- **One stall timeout.** At 0.4 s, bulk loads with 256 KiB buffers failed in five test cases; at 2 s, a slow server blocks a steady writer. Without the shorter wait at the moment when the buffer fills, five test cases fail, so it remains.

## What remains

Credits, held reads and merges added more rules than the hints had needed. `HeldRequest` then replaced six timeouts and their memory charges,
and `RangeWaiters` the polling of credit requests. Counted by name, without the constants of encodings and object sizes:

| Client; server | Timer sites | Time constants | Limits and ratios |
|---|---|---|---|
| `0793b80` | 9; 16 | 14; 35 | 23; 28 |
| With credits | 12; 24 | 16; 40 | 23; 42 |
| Merged | 11; 16 | 13; 34 | 23; 42 |

Retry hints remain for reads and map requests, which have no credits.
A refusal for compaction pressure is random, so a credit cannot anticipate it.

## A second count

The method counts, in the main code of `client` and `server`, each call of `schedule` and each `StepTimer`, and each numeric or backoff constant and default of `ClientTuning` and
`ServerConfig`. It omits encodings, object sizes, sentinels and unnamed literals, so its figures differ from those above.

| Client; server | Timer sites | Time constants | Limits and ratios | Total |
|---|---|---|---|---|
| `0793b80` | 8; 16 | 20; 41 | 28; 29 | 142 |
| `c903d366` | 9; 19 | 20; 44 | 30; 46 | 167 |
| After the changes below | 9; 14 | 19; 40 | 28; 45 | **155** |

Of the 155, 19 belong to later features: backups, snapshots, purges, merges, hot keys, prefix deletes, range listings and the client's recovery from a full heap.

| Removed | Replacement |
|---|---|
| A timer for each read slot, for throttled flows and for unread responses; two intervals | One poll |
| The read scheduler's own timeout | Reads wait as long as their client, so one timeout remains for all other tasks. |
| The timer and the maximum pause of `LargeRecordWindow` | Throttled writers poll anyway, and the pause follows the rule for overruns. |
| The timers of a prefetched page and of a restore's poll; the page's expiry | `HeldRequest`, and the timeout of a credit |
| A batched get's limit of eight reads | The read slots |
| The client's limit of 8 MiB in flight; its initial backlog | Credits; two batches |
| Separate backoffs for probes and map requests | One |

Seeds 1-600 passed before and after. Failed writes were 97,216 and 97,774, failed reads 66,011 and 65,367, and evictions 1,533 and 1,507. Refused writes were 1.78 and 1.96 million,
but the two halves of the seeds differ by 69% upward and 26% downward, so a few seeds decide that sum.

Retry hints stay, by calculation. A client's backoff restarts at each success, so thousands of partly served readers would retry every 10 to 50 ms, where hints allow 4,000 refusals a second in all.

## Rules and figures of release 0.3.0

A backlog therefore waits in its client's buffer. Each response names a *window*, which is how much that client may have in flight. To send more, or to send again after a refusal, the client waits for a *credit*.
The server grants credits first to the table that has lately had the least, and within it to the client with the oldest row. It adapts their total so that large requests queue for about 125 ms, and small ones for 1 s. Once small ones queue for 2 s, their table's windows close.
A client counts toward the table that gets most of its bytes, and one table's backlog does not narrow the windows of another table's clients.

A range that is moving, recovering or late with its flushes grants its credits once it takes writes again. If its compactions are late or session memory is short, the client backs off for up to 1 s instead.
