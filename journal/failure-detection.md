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
