# One cluster time

## Problem

Four classes each had a rule against wrong clocks: the coordinator's median of responding servers, the storage engine's rate
limit, each range's monotonic clock, and the client's median of three. Scripted tests defeated each:

- The median counted whoever responded. A coordinator and a server that were 40 days ahead, and cut off from the others, deleted rows.
- Timestamps took the later of the owner's and the reference clock. One get while the owner was a year ahead stopped its range's expiry for a year.
- Deadlines were compared with the owner's own clock, so a server 3 hours behind refused every write.
- Each owner computed its own cutoff, so a move could bring an expired cell back.
- A client with a wrong clock that reached one server outvoted it, because its own clock filled two of the three samples.

Of the first 14 cases of `WrongClockScenarioTest`, 10 fail on the earlier code.

## Options

Only the chosen options were built. The others were rejected by argument.

| Question | Option | Outcome |
|---|---|---|
| The vote | The median, once a majority responds | Wrong: three of five respond, and the two wrong ones are the median. |
| | Two bounds, each supported by a majority of all machines | Chosen. Each bound rests on one correct clock. |
| The voters | Servers only | Two wrong servers of three are a majority, although a minority beside three coordinator machines. |
| | Servers' and coordinators' machines | Chosen. |
| Sampling | The wall clock in each heartbeat | After a coordinator's pause, every queued heartbeat looks like a slow clock. Standbys send none. |
| | The coordinator polls, and knows the round trip | Chosen. One call for each node in 2 s, beside eight heartbeats. |
| Following | Adopt the reported time | Needs a threshold for late replies, and a wide interval has no single value. |
| | Move an estimate only as far as the interval requires | Chosen, for servers and clients. No measurement increases the error. |
| Expiry | Each server extrapolates | Two owners differ by a round trip, so a cell can return. An owner that missed an alter keeps expiring. |
| | A lease ahead of the time | A new owner must wait for the lease or expire early. |
| | A committed value | Chosen. It is ordered with assignments and alters. It costs two small transactions a second, also when idle. |

## What changed on the way

- The limit of twice real time first seemed redundant. It protects against a time server that misleads every machine, so it moved to
  the coordinator. It follows the upper bound: after a minority of slow clocks had lowered the lower one, expiry would lag for as long.
- That limit does not apply to timestamps. Cells written at a lagging time would expire early when the lag ended.
- The first version gave a starting server the time before the term had committed an expiry time. After a long outage, or the upgrade
  from a release that stores none, its first reads could have returned expired cells. This was found by reading.

## Cost

After a restart of all servers, no range opens without a majority. A guessed time would write timestamps and session floors that last.
