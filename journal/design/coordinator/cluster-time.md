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
| | Servers' and coordinators' machines | Chosen at first, and wrong: see "Two names for one machine". |
| Sampling | The wall clock in each heartbeat | After a coordinator's pause, every queued heartbeat looks like a slow clock. Standbys send none. |
| | The coordinator polls, and knows the round trip | Chosen. One call for each node in 2 s, beside eight heartbeats. |
| Following | Adopt the reported time | Needs a threshold for late replies, and a wide interval has no single value. |
| | Move an estimate only as far as the interval requires | Chosen, for servers and clients. No measurement increases the error. |
| Expiry | Each server extrapolates | Two owners differ by a round trip, so a cell can return. An owner that missed an alter keeps expiring. |
| | A lease ahead of the time | A new owner must wait for the lease or expire early. |
| | A committed value | Chosen. It is ordered with assignments and alters. It costs two small transactions a second, also when idle. |

## What changed on the way

- The limit of twice real time first seemed redundant. It protects against a time server that misleads every machine, so it moved to
  the coordinator. It follows the upper bound: after a minority of slow clocks had lowered the lower one, expiry would lag for as long. [A confirmation](time-confirmation.md) has since replaced it.
- That limit does not apply to timestamps. Cells written at a lagging time would expire early when the lag ended.
- The first version gave a starting server the time before the term had committed an expiry time. After a long outage, or the upgrade
  from a release that stores none, its first reads could have returned expired cells. This was found by reading.

## Two names for one machine

The example configuration gives a coordinator and a server on one machine different host names. Three such machines of seven then had
six of ten votes: restarted 40 days ahead, they expired 100 of 100 rows. Two of five had four of eight, and no range opened.

| Option | Outcome |
|---|---|
| Require the `machine` setting | The default would stay unsafe. |
| Identify machines by the kernel's boot ID | Not built. A machine that is down reports none, and sandboxed containers differ. |
| A majority of all names and of the servers' names | Chosen for the bounds. With five coordinators it is not enough (three of seven machines can hold both), so a quorum must also be half of the machines under any sharing. |

The time of a starting server cannot wait for that quorum, or the same minority would keep ranges closed. Its sources, in order:
a set of clocks that must include a correct one; the running servers; a majority of the servers' machines, unless as many
coordinators disagree or the time is behind the committed expiry time. Taking the earliest plausible time instead was rejected: three shared
machines that are an hour behind would make new cells expire an hour early.

One case cannot be decided. Four servers against three servers and three coordinators are a correct majority of seven machines, or a wrong minority of ten.
After a restart of all servers the four win, so if they are the wrong ones, timestamps and floors take their time. Expiry still waits for both majorities.

## Writes after their deadline

A server compared a deadline only with the range's floor, which rises only when a session expires. A put that had ended as `UNKNOWN` replaced a newer one 12 s after its deadline.
The server now refuses a new mutation once its deadline has passed; a duplicate still gets its outcome. Three changes in the client followed:

- A write inherited the highest deadline of any other write, so one that had queued for 29 s could apply 29 s after its outcome. Now only
  earlier writes that may still apply raise it.
- The first estimate of the time included the whole round trip, to avoid refusals, and so prolonged deadlines.
- A refusal for a passed deadline is retried with a new one if no attempt is unanswered. This also serves a client whose monotonic clock stopped during a suspension.

The history checker reports `LATE_WRITE`. Held frames and client crashes as independent faults exposed the missing check in 0 of 30 seeds, because a later write of the session
bars the held one. One fault that does both exposes it in 7 of 15. The new check also hid `NO_EXPIRY_FLOOR`, so the simulation now sets all clocks back before some deliveries (4 of 40).

## Cost

After a restart of all servers, no range opens without a majority of the servers' machines. A guessed time would write timestamps and session floors that last.

## Rules and figures of release 0.3.0

### The vote

The active coordinator samples the wall clock of every node. Each `machine` has one vote, and it counts even while it is down, until it is decommissioned or declared lost.
A quorum is a majority of all machines that also includes a majority of the servers' machines. The vote yields a lower and an upper bound, and the true time lies between them as long as only a minority of the clocks is wrong.

### Timestamps and deadlines

Each server advances the cluster time with its monotonic clock, and heartbeats keep it at the quorum's time. A server that starts opens no range until it has received that time.
A new cell gets its server's wall clock as its timestamp if that is within the vote's bounds, and otherwise the lower bound.

### Expiry

Cells expire by a separate *expiry time*, which the coordinator commits to the metadata every 0.5 s. While the clocks have no quorum, the coordinator's monotonic clock advances it.

A server never advances the expiry time by itself. If it did, a range could move to a server with an earlier time, and expired cells would reappear.
So while no coordinator is active, a server cannot decide on a cell that is over 1 s past its time to live. It refuses a request that meets such a cell, and the client retries.

Snapshots, purges, and changes of a table's time to live or key retention wait until the active coordinator knows the time.
