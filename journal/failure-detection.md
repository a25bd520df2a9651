# When a server loses its ranges

## Problem

Fencing makes any eviction safe, so the only question is cost. A late one stalls writes. A needless one replays a log and
loads the other servers, which can make them late too. [The coordinator](../docs/coordinator.md) lists the resulting rules.
The times here are from the simulator, in `FailureDetectionTest` and `BalancerTest`.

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
