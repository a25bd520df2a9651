# Evidence about replicas

## Problem

Targeted tests on three servers lost 50 of 100 saved rows while `status` was healthy. Recovery took the longest of three responses to a
fence, and counted "I lack the file" as one. It also took the longer of two after 1 s. So two disks that were merely not mounted, or one
paused server, let an old disk decide a log's length.

`status` only relayed the owners' repair backlogs. Those are zero until an owner has noticed a loss, and never covered logs. Emptying one
disk after another, each time after `status` was healthy, lost up to 19 of 40 ranges.

## Recovery

A restarted replica is a lower bound. Only its returned file, or an operator, now ends the wait for it. The price is availability: after
a power loss of all three holders, one server that stays down blocks the log until `declare-lost`. Before, it cost 1 s.

| Question | Options | Choice |
|---|---|---|
| What does a declaration name? | The server; its incarnation; a log ID watermark; each replica | Each replica, in the log's record. The others also cover segments that the server receives later, or that it holds intact. A replica that returns loses its mark. |
| A running replica has acknowledged group 6, but its file is corrupt and the restarted ones end at 5 | Treat it as missing; believe its length | Believe it, since 6 may be committed. Once it is declared lost, it reports its valid prefix. This replaces step 3 in [log-recovery.md](../failover/log-recovery.md). |
| Do three declarations accept a loss? | Yes; a separate command | `accept-loss`. A declaration is routine and usually loses nothing. An acceptance is certain loss, so it has its own report, tied to the confirmation by a fingerprint. |
| What follows an accepted gap? | Stop there; replay later groups | Replay them, because one corrupt segment would otherwise discard the rest of the log. Only committed gaps are skipped: behind an uncommitted one, sessions would report a retried row as a duplicate. |
| How does a recovering owner learn of a decision? | Update the log's record in place; raise the epoch | Raise the epoch, which needs no code on servers. |

## What the commands lose

Three faults were found by following the manual on real processes.

**An append's suffix outlived its base.** Replay skipped the lost segment, the flush wrote the next suffix with its flag, and every read
of that block failed as malformed: 100 unrelated rows stayed unreadable while `status` was healthy. No other record depends on an earlier
one. Increments log their results, and runs hold whole values.

| Option | Why not, or why |
|---|---|
| Log whole values | Appending to a cell would cost its size each time. |
| Treat the suffix as the whole value | Hides the older value in the runs, which was not lost. Used only for runs already flushed in that state. |
| Let suffixes extend values across runs | Repairs those runs fully, but every reader and merge changes, and a value would shrink when its base expires. |
| Replay reads the base from the runs (chosen) | One merge for each appended row finds the orphans. A complete log still reads no run. |

**"Two seconds or so" was no bound.** An owner without a coordinator saved 12 s of writes that a declaration then lost. The log's
manifest now holds marks of (committed LSN, cluster time). The owner stamps them: a coordinator's time of receipt is too late for a
delayed commit. Only the latest and those next to a segment's end are kept, about 15 bytes each. The unrecorded tail has no end but the
present, because closing a log does not stop its owner.

**`accept-loss` left no trace,** and a replay after it overbilled by 6.3%. Its report is now stored in the accepting transaction. A
run's window lies between the newest timestamps of the older runs and its own. A log's window covers every segment without a verified
replica, not only those declared lost: recovery after an acceptance takes each segment as it finds it. After a restart of all holders,
that is everything unflushed. A new declaration withdraws the acceptance, whose report did not cover it. The overbilling cannot be prevented [without event times](../../bugs/operations/accepted-loss-counts-twice.md), since a surviving result includes the increments whose keys are gone,
so the manual has a procedure that recomputes counters.
Its first form corrected them up to the workers' checkpoint. On real processes that underbilled by 5%: the correction removed the saved
increments after the checkpoint, and their keys then suppressed the repetition. The procedure now replays past every sent write first.

## Status

These options were compared by reasoning, and only the last was built.

| Option | Why not, or why |
|---|---|
| Owners report their own checks | Nobody checks closed logs or unopened ranges, and a moving range is in no report. |
| Holders send a count and a hash of their files | They also hold garbage and uncommitted files, and a mismatch names no file. |
| The coordinator checks all holders periodically | Millions of file IDs in each period, and the result is up to a period old. |
| It checks each process once, and again when its heartbeat reports new damage (chosen) | No traffic while healthy. It costs a set of file IDs for each server. |

The difficult case is a file that is committed after the check. Calling it unverified would keep a loaded cluster degraded forever.
Trusting it is wrong if its holder was emptied between the write and the commit. Each file therefore carries a hash of the
incarnations that received it, and a mismatch causes a new check.

A log replica of an earlier process is always unverified. Reading it would prove nothing for an unsealed segment, and its owner
flushes past it within seconds anyway.

With 1,000 simulated servers and 20,000 ranges, `wait-replicated` checks every server again in 0.08 s of virtual time, with 0.7 MiB at
the active coordinator (`rowshard-simulate fleet --servers 1000 --ranges 20000 --tables 2 --clients 500`). That cluster has few runs.
By calculation, the traffic is about 7 bytes for each replica.

## An evicted server with a failed disk

A server stores a response's metadata version before it acts on it, so with a failed disk its watch and its commits stop for good. It kept
its ranges and reported ready. Heartbeats need no disk, so their response now says that the log is closed. The server registers again
only after a successful write, because a live server that cannot start its log would attract ranges and replicas.

## A declaration during a fence

Seed 7009490 at `7febfc9e`, the only failure in 50,000, lost three disks and needed three declarations. A fence that had begun just before the last one waited a whole
timeout for the silent holder, and then failed for lack of that declaration. A new decision now restarts the fence. The read still waits one more timeout for
that holder, because it collects the evidence again.

An independent review asked whether the two fences can disagree. They can: in 1,500 seeds of a temporary simulation, 1,473 restarted a fence and 278 got two different LSNs,
but only 2 got the higher one first. No seed failed, because the coordinator keeps the first LSN and the owner reveals nothing before its flush commits.
`FenceRestartScenarioTest` fails without the restart, without the attempt number, and if the coordinator overwrites the LSN. No test on real processes is known to reach the race.

## Rules and figures of release 0.3.0

### Scrub

Each server reads its runs, and the log replicas that its running process wrote, at 2 MiB/s each. The rate rises so that a pass takes at most
12 days: 10 MB/s for 10 TB. Deleted files are found within 30 s, plus 30 s for each 10,000 files. Owners ask the holders for damage every 30 s, and [repair](../../../docs/internals/lifecycle.md#repair) it.
