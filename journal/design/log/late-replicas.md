# Leaving a late log replica

A group commits on all three replicas of one segment, and each server follows up to eight other logs.
One paused server would therefore stall nine logs. BookKeeper, measured earlier on the same machine,
stalled 1.6 s at its shortest timeout. The target was a p99 within 100 ms for the other servers' ranges.

## Switch to a spare, or write four and wait for three

Both were built. The alternative is commit `1a49245`, removed by `1af01a4`.

- **Switch.** Spare segments are created and registered ahead of time. When a replica is late, the owner
  sends its uncommitted groups to a spare without that server. The old segment may still win the race.
- **Quorum.** Each group goes to four replicas and commits on any three. Recovery needs two running
  replicas instead of one, and the cluster needs four machines. Spares remain necessary for dead replicas.

`LogBenchmark` ran six servers in one process, each appending 100 uncompressed groups of 67 KB a second. In
`pause`, one follower stops for 2 s in every 12 s. Runs alternated. The 32-core machine was shared, at a
load average of 40 to 300, so the CPU figures are high and the tails are mostly noise.

| Scenario | Design | CPU µs per group | Disk bytes per byte | p99 ms | Maximum ms |
|---|---|---|---|---|---|
| `steady` | Switch | 1,631, 1,468, 1,496 | 3.12 | 11, 48, 13 | 28, 100, 32 |
| `steady` | Quorum | 1,894, 1,949, 1,673 | 4.15 | 12, 7, 54 | 22, 12, 136 |
| `pause` | Switch | 1,848, 1,564, 1,696 | 3.12 | 28, 35, 10 | 100, 59, 46 |
| `pause` | Quorum | 2,099, 2,056, 2,110 | 4.15 | 36, 24, 22 | 190, 141, 101 |

The quorum costs about 20% more CPU and 33% more disk traffic for every group, all the time. We expected it
to hide a pause completely, and it never had to switch, but its tails were no better here. We did not
establish why; on a quiet machine it should win by the 30 ms that a switch takes. Both meet the target, so
the cheaper one stays.

## When is a replica late?

A fixed timeout fails when all replicas share a busy disk: every one is late, and each switch adds
load. So a replica is compared with the peers that have answered the same call, and no answer at all means
that none is late. It gets four times their latency and at least 30 ms.

| Version | Result |
|---|---|
| The rule above, and each switch doubles the allowance for 2 s | 540 switches in 135 s on twelve CPU-starved 2-core machines, where every server stalls for 30 to 60 ms now and then. The backoff had always expired before the next stall. |
| The allowance follows the recent peak latency of all servers | Rejected on paper: one slow disk would raise its own allowance and never be left again. |
| It follows twice the recent peak of the *other* servers, up to 150 ms | Kept. In simulation, 60 stalls of 60 ms that rotate over five servers cause at most 2 switches, and a single slow server is still left within 50 ms each time. |

On 30 overloaded machines that limit still caused 800 switches in one run, most after 150 ms or more. So the allowance is also
four times the recent peak of each call's *second* acknowledgement, without a limit. One slow server cannot raise that peak. A pause of
the owner can, so it halves every second. With a factor of two, the same run had 470 switches. [disk-scheduling.md](../storage/disk-scheduling.md) has the other rules against repeated work.

The price was that a pause in a noisy cluster stalled its neighbors for 150 to 600 ms instead of 30 ms. A [fixed delay with a budget](../failover/slow-server-signals.md#followers) has replaced these peaks.

Two details came from tests and review:

- A full segment used to roll onto any spare. With metadata unavailable, it rolled back onto the stalled
  disk that it had just left, with no spare left to escape to, and a commit took 9 s in simulation. Now
  the segment grows to four times its size first.
- After a pause of the owner itself, its timer can run before the acknowledgements in its sockets. A late
  verdict is therefore confirmed 2 ms later.
