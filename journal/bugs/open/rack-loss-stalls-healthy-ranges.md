# Healthy ranges stall after a rack's loss

**Found by** the runs on 30 machines in [rack-loss.md](../../design/failover/rack-loss.md), where they stalled for 6 to 8 s.

**Attempts.** Twelve servers of 512 MiB in three racks ran on one machine, with 240 ranges. Clients wrote 1 KB puts and 20% increments. SIGSTOP paused one rack and
the active coordinator. Each row is one run, beside other work with a load average of 30 to 100.

| Load | Event | Longest write before it, s | To a healthy range after it, s |
|---|---|---|---|
| 6,000 rows/s | The rack's loss | 0.2 | 0.5 |
| The same | The rack's loss during 20 moves | 0.1 | 1.1; to a moving range 4.2 |
| 24,000 rows/s offered, all processes on 6 cores | The rack's loss | 1.8 | **11.3** |
| The same | The rack's loss with `eviction=false`, so its ranges stay down | 1.2 | 3.9 |
| The same | No fault, but a burst as large as the backlog | 2.1 | 2.3 |

**Cause.** It is not proven. The stall appeared only with saturated cores. It was shorter when the failed ranges never returned, which points to the work of the failover
and not to a wait for those ranges. A range that has closed for a move does wait for the next coordinator.

**Open.** No wait of a healthy range on a failed one was found, so nothing was changed. A lower priority for replays would lengthen the failover. A
[simulated failover](../../design/testing/open-bug-tests.md) on busy CPUs shows such a stall.
