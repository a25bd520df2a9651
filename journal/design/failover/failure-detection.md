# When a server loses its ranges

## Problem

Fencing makes any eviction safe, so the only question is cost. A late one stalls writes. A needless one replays a log and
loads the other servers, which can make them late too. [The coordinator](../../../docs/internals/coordinator.md) lists the resulting rules.
[Capacities and one budget](slow-servers.md) have since replaced the rules for slow servers, racks and balancing. The times here are from the simulator, in `FailureDetectionTest` and `BalancerTest`.

## Decisions

**A restart of the cluster looks like many failures.** A plain rate limit would hand the first three servers back the ranges
of all the others. Servers that go missing together are instead awaited for as long as others keep returning. With 12 servers
returning 3 s apart there is no eviction and no move, while a lost rack of 10 in 100 is still reassigned within 3 s.

**The coordinator's own pause.** Instead of a special case in each timeout, a term reads a clock that advances by at most 300
ms between readings. Pauses of 0.8 to 40 s evict nobody.

**Slow servers.** The first version moved all ranges off a slow server and evicted it if that took 10 s, for at most 5% of
the servers at a time. That suits one bad disk. It does not suit a fleet in which a tenth of the machines are short of CPU:
each would be emptied in turn, and their late heartbeats would add evictions that the limit did not count. Now a server sheds a
quarter at a time and stops when it recovers, all displaced ranges share one budget, and a server known to be slow has a longer
timeout. With 20 of 200 servers slow and pausing for 2.5 s in turn, at most 4.5% of the ranges are displaced and nobody is evicted,
while a healthy server that loses power is still evicted within 1.8 s.

That test first failed at 5.1%: an emptied server that was still slow left the budget when its quarantine ended.

**Balancing by disk use** first moved any range off the fullest disk, and balancing by count moved one back: 300 moves in 300
s with no gain. Only a range well above the server's mean size now moves. One combined cost for count, load and size was
rejected on paper, because a single hot range would push every other range off its server.

## Health as a pure function

The rules above were added one benchmark at a time. Four classes wrote the 21 fields of `ServerHealth`, and a rule could be tested only
through a simulated cluster. Now `FailureDetector` alone records facts, `HealthPolicy` maps them and its previous state to a new state and
actions, and `HealthMonitor` carries those out. A server is in one of six named conditions. The earlier tests pass unchanged.

| Removed | What covers its case now |
|---|---|
| A back-off between evictions for stalls, and a limit of 2% in a round | The limit on displaced load that shedding already had |
| A reserve of that limit for the slowest server | It is part of the limit, and the slowest server goes first |
| A flag for "was slow before it stalled", and a rule for a server too slow to send heartbeats | A silent server keeps its last reported latency |
| Two recovery timestamps on every server | One list of recent evictions |
| Four fields that tracked the progress of shedding | The time of the last step |
| A grace period for all unseen servers when one turned out to have restarted | Nothing. A few stragglers are evicted like any failed server, and many are an outage. |

One grace period for the whole cluster would have been simpler than a condition for each server. It was rejected on paper: a server in a
crash loop would extend it forever, and no other failure would be acted on.

## Silence in 600 ms

Puts to a paused server must resume within 1 s. The timeout could not simply be lowered from 1.5 s, because heartbeats waited for the event
loop, and behind commits on their connection.

- **Heartbeats have their own thread and connections.** While the loop is blocked, that thread repeats the last status and reports the delay
  as a stall, which keeps the limit of 1.5 s. It also asks all coordinators once the active one is late, so a new term can evict after 600 ms.
- **Probes start on time and repeat.** Before, one failed probe stood until the eviction, even if the server had since crashed or answered.
- **For 9 s after any server's return, the timeout is still 1.5 s,** and for 9 s after an eviction 6 s. This is one tier more than before.
  A single longer tier of 3 s was rejected on paper: it is later than before after a start, and earlier than before during recoveries.

Rejected on paper: answering pings on the client port's relay, which pauses under overload; a second thread that sends only when the loop is
late, whose code and connection would be cold when needed; and reports from log followers, which an idle log does not produce.

On 30 machines, one run each: a power cut stalled puts for 1.4 s instead of 2.0 s, and a rack was evicted 0.9 s after the new term began
instead of 1.8 s. No healthy server was evicted. The power cut was still evicted for silence, since no probe was refused in time.
On one machine, a SIGSTOP stalled puts for 0.6 s.
Five servers, the coordinators and a generator then shared three cores with unrelated jobs for 20 minutes, 83% busy on average.
Three SIGKILLs caused three evictions, and there was no other.

## A shorter silence timeout

We replayed the heartbeats of two runs on machines: 51,338 gaps of 30 servers, and 24,679 of 12 servers with TLS on harsher hosts. Those runs evicted silent servers 0.37 to 0.61 s after their last heartbeat.
A gap above the timeout evicts only if the probes fail too, so the counts are upper bounds.

| Timeout | Its median, s: 30; 12 servers | Gaps above it |
|---|---|---|
| 2.5 times the longest gap, which halves in 60 s (kept) | 0.37; 0.39 | 0; 1 |
| It halves in 20 s | 0.26; 0.30 | 0; 2 |
| Twice the gap | 0.30; 0.31 | 0; 3 |
| The interval, plus 2.5 times the rest of the gap | 0.23; 0.25 | 1; 5 |
| As kept, but a gap counts only as far as the sender had it too | 0.28; 0.36 | Not comparable |

Each variant gains about 0.1 s. But 300 servers send 430,000 heartbeats in three minutes, and may have three mistaken evictions, so these samples cannot show that any is safe. Nothing was changed.
Most long gaps of the second run were 0.28 to 0.34 s at the coordinator and normal at the sender, as after one retransmission. The last row ignores those, and is the one to try, with a link that loses 10% of its packets.

## Evictions just before an outage

A power cut reaches machines over about a second, and the coordinator evicts the first quarter of them. Seven of 30 servers restarted with no
range, and 19 with about 275 instead of 200. An unopened range can change owners only when its owner's log closes, that is, when that owner registers.
Giving ranges to whoever had registered by then left the earliest owners with their full excess, so those owners now wait for the evicted
servers, in the first 1.5 s of a term. Reviving an evicted server without its registration was rejected on paper: if it is really dead,
it is evicted again onto the few that have returned.

## All rules and their values, at commit c903d366

| Symptom | Response |
|---|---|
| A ping is refused, after a connection has closed or 360 ms without a heartbeat | Eviction after 10 ms. |
| No heartbeat, no answer to a ping, and another server confirms it | Eviction after 600 ms. |
| No heartbeat, but pings succeed | Eviction after 15 s. |
| The log commits nothing, or the event loop is blocked | Eviction after 1.5 s, or five times the usual latency if that is longer. None if many logs are stalled or another server has just failed. |
| Latency above 250 ms and five times the usual one, the upper quartile of the busy servers | After 10 s it sheds a quarter of a server's share every 2.5 s while it stays slow. Eviction if one step takes 10 s. |
| Other servers find its replicas late | Reported as slow. Writers avoid it while their probes are late. It keeps its ranges, and balancing gives it no more. |

Five principles of `HealthPolicy` limit these responses:

- **A shared symptom is an outage.** If more than a quarter of the servers (and more than two) are missing together, they keep their ranges
  until 10 s after the last one returned, so each recovers its own after a restart of the cluster. As many stalled logs evict nobody.
- **A rack is one fault.** The servers of the only silent `rack` are evicted together and without that wait, if at least half of all
  servers have run without interruption for 10 s.
  If most logs of a rack with half of the servers can use no server elsewhere for 5 s, the others are evicted for 10 s or more,
  unless they span three machines and two racks.
- **The survivors must carry the load.** No eviction leaves fewer than three machines, and one round at most doubles the survivors'
  load. Slow servers give up at most the share of 3% of the servers plus two, and as many are evicted for stalls in 15 s.
- **A loaded server has longer.** One that is slow, or fails within 9 s after an eviction, has 6 s. For 9 s after any server has
  joined or ended a silence, all have 1.5 s.
- **Ranges do not oscillate.** An evicted server receives no range for 10 s, and one that shed ranges for 30 s. Each repetition
  doubles this, up to 16 times. A first crash is exempt.

With eviction turned off, a dead server keeps its ranges until it returns or is drained.

## Rules and figures of release 0.3.0

| Symptom | The server is evicted after |
|---|---|
| Its port refuses connections. | 10 ms |
| It sends no heartbeat and answers no ping, which a peer confirms. | Its silence timeout |
| It answers pings but sends no heartbeat, or it does not confirm a table's change. | 15 s |
| Its log or event loop stalls. A disk operation that hangs for 5 s counts too, as do 15 s in which no flush reaches its holders. | 1.5 s |
| Its delay is above 300 ms and eight times the usual, and an eviction is faster than moves. That is so once a write takes 1 s, or a timer, sync or heartbeat takes 167 ms. | 0.7 s |
| It [sheds load](../../../docs/internals/coordinator.md#slow-servers), but releases no range. | 1.5 s, or 4.5 s for one move |

The last two rows wait for at least 16 times the usual delay, so that the busy survivors of a failure are not evicted.

A server's *silence timeout* is 2.5 times its longest recent gap between heartbeats, or the usual gap if that is longer. It is at least `silence-timeout`, and gaps raise it to at most 6 s.
A new coordinator starts at 600 ms. A remembered gap halves every minute, or every 10 s while it exceeds 600 ms.

A range that fails to open, or to read its runs from live servers, moves by itself after 4 s. That time doubles with each owner.
A table's creation, drop, alter, grant or revoke waits until every server has confirmed it or is evicted, so it may still take effect after a timeout.

With `eviction=false`, a dead server keeps its ranges until it returns or is drained. The replicas that it holds are still repaired.

### Limits on evictions

Each eviction adds load to the survivors, which could get them evicted too. A *budget* prevents that. It is a quarter of the servers that are not decommissioned, or of their machines, and at least two.

- If more servers than the budget are missing, they keep their ranges until 10 s after the last one returned. If more than that are stalled, none is evicted.
- A `rack` with most of the recent failures counts as one fault, even if it fails gradually. Its remaining servers receive no ranges and have the usual silence timeout, as do those on the machine of a silent server.
- Slow servers may shed only what failed servers leave of the budget, but at least one server or 7.5% of the survivors. If a failure exceeds that, each server with a normal delay leaves its quarantine.
- While more servers than the budget are down, a slow server sheds load before it is evicted.
- Running servers are evicted in rounds 1.5 s apart, each with a quarter of the budget.
- No eviction leaves under three machines, or more than doubles the survivors' load.
- A server whose recoveries add 15% to its ranges may be silent or stalled for 6 s, and slow for four times as long. That lasts while they advance, and for 9 s more.
- A server that joined in the last 9 s may be silent for 1.5 s.

### Quarantine

An evicted server receives no range for 10 s, except after a first crash. Each repetition doubles this *quarantine*, up to 160 s.
If a server could not open a range that another then opened, it is in quarantine until 10 s after it can repeat the failed read.
