# Moves, splits and full disks under load

[docs/internals/lifecycle.md](../../../docs/internals/lifecycle.md) describes the behavior, and [Measurements](#measurements) the method. Every run shared its machine, and each comparison is one run
against one run.

## A restarted server took its share too fast

The balancer sent up to 64 ranges to one server every 2 s. A new JVM then ran its full load in interpreted code, and a drain of the next server
sent it still more, because it had the fewest ranges.

A server now grows by at most half of its ranges in a round, and a drain prefers servers below that limit.

| Server on two cores, 30,000 rows/s in all | Longest write beyond the linger while the server refills | Load |
|---|---|---|
| 64 ranges in a round | 442 ms; above 200 ms in three consecutive seconds | 24–28 |
| Growth by half | 188 ms | 16 |

The cost is about 25 s instead of 8 s to reach 200 ranges, and more map changes: 9.7 instead of 6.6 location requests for each client.

Two earlier comparisons, at a load of 60 to 107, gave longest stalls of 2.9 against 3.0 s and 0.8 against 1.4 s, neither in favor of the
change. The generator and the servers were starved, and stalled outside the refill too. `nice` did not help, because Linux schedules each
session as a group and every node has its own. The comparison above, the planned changes, the split comparison and the 768 MiB read runs raised the priority of those groups instead.

## A busy range closed with a large memtable

A release flushed once, closed the range and flushed again. At 28,500 rows/s, many rows arrive during the first flush. It now flushes until the
memtable is below 1 MiB at the default settings, at most five times.

| Longest write beyond the linger | First split | Splits of the halves | Load |
|---|---|---|---|
| One flush | 459 ms | 344 ms | 36–44 |
| Up to five | 360 ms | 188 ms | 48–70 |

The first split is still above 200 ms. The remainder was not profiled.

## Pre-written segments could use the reserve

On 1 GiB disks, whose reserve is 102 MiB, two disks went from about 150 MB free to none between two measurements of the free space. Runs were
counted as they were written, but the zeros that pre-write a spare segment were not. They are now. The cluster had still refused writes, served
reads and recovered. The run was not repeated after the change.

## Misses

[move-stalls.md](move-stalls.md) and [cold-reads.md](../storage/cold-reads.md) continue the work on moves, gets and scans.

- **A move should stall its range for under 200 ms.** Two of 236 took 210 ms, while unmoved ranges saw up to 105 ms. The probe's ranges have few rows, and the
  balancer rarely chose them, so most samples come from drains.
- **A drained server's exit and start delay a few writes by 0.4 to 0.7 s.** This is close to the 400 ms after which a client gives up on a late
  server, which suggests a request to the exiting or starting process. The cause was not confirmed.
- **A get's p99 should be under 10 ms during ingest.** It was 18 to 45 ms, and 3.8 ms without ingest. A get waits for every appended group, even one
  that does not touch its range. Waiting only for the range's own groups is the next thing to try; it changes the read barrier, and was not attempted.
- **A scan should reach 200 MB/s during ingest.** Three of nine did. A scanner has one page in flight, so the disk read, the merge and the transfer
  never overlap. No read-ahead was attempted.
- **The skewed load stalled for 2.6 s** at a load average above 100, and ingest fell behind. A later run at 48 to 70 did not, but covered only its first 40 s.
- **A bulk load of 110,000 rows/s had 237 `NOT_APPLIED` errors** in 17 million rows, in one 12 s period in which the machine was overloaded. Two later loads
  of 9.6 million rows had none.

## Measurements

These figures were first recorded in commit ab274362. All runs used six servers and three coordinators on 14 cores of a 32-core AMD EPYC machine, the generator on 6 more, and one disk.
**Other jobs shared these cores and the disk**, so each figure has the machine's load average beside it. No run had a wrong answer.

### Failover and stored data

`bench --clients 400 --rate 12000 --watch ...`, with 1,200 ranges. Three servers were killed 22 s apart and restarted, each with 30 to 59 MB
of unflushed log.

| Rows stored | Longest stall of the server's ranges | Median | Write errors | Load |
|---|---|---|---|---|
| 2 GB | 963, 669, 510 ms | 669 ms | 0 | 25–34 |
| 22 GB | 754, 681, 431 ms | 681 ms | 0 | 65–78 |

### A skewed load on one range

`bench --clients 400 --rate 30000 --servers 1 --ranges-per-server 1` starts with all puts in one range. After 45 s that table had 8 ranges,
and each server took 4,000 to 6,200 rows/s. After 80 s it had 20. No write failed (load 88–105). The split of a range with 28,500 rows/s
delayed writes by up to 360 ms, and that of its halves by 188 ms (load 48–70).

### Planned changes

A drain of a loaded server takes a few seconds, and a decommission under 20 s. [Performance](../../measurements/earlier-performance.md#cold-reads-and-moves) has the stall of
each move during a growth, a rolling restart and a decommission, and reads during ingest.

### Tests

| Behavior | Test | On real processes |
|---|---|---|
| Every disk is lost in turn | Scenario `LOSE_EVERY_DISK_IN_TURN` | Passed with seed 7, over 177,197 saved writes |
| A full cluster refuses writes, serves reads and recovers | `DiskSpaceScenarioTest` | On four 1 GiB file systems, writes resumed 2 s after the tables were dropped |
| A dropped table's space returns | `DiskSpaceScenarioTest` | No run was left after a drop of 2.6 million rows |
| Replicas span racks and machines | `RackScenarioTest`, `PlacementTest` | Not run |
| Short-lived clients leave bounded state | `RangeSessionsTest` | 100,000 clients with one increment each are charged less than 48 MiB, and nothing 11 minutes later |
| A hot row or ascending keys cause no split | `RangeLoadTrackerTest` | Not run |
| Corruption is found and repaired | `RunFilesTest`, `CompactionTest` | Not run |

After a drop, log segments and recycled files took 0.3 to 0.7 GiB of each disk.

## Rules and figures of release 0.3.0

A disk is *full* from when only its *reserve* is free until 1.25 times the reserve is. The reserve is 2 GiB, or a tenth of the disk if that is less. A full server receives no range, and new files go elsewhere.
If fewer than three machines have space, the cluster is full: reads continue, and writes fail at once.

A compaction or purge waits unless it leaves the reserve free, plus the size of its output up to a quarter of the reserve.
A full cluster still deletes expired runs and those of dropped tables. It also rewrites runs that are mostly garbage, if at most 256 MiB of them remain.

After a restart or failover, a range serves reads even if the reserve is too small for its flush. `status` then counts it as unavailable, and it frees no space.
The [known issues](../../../docs/reference/known-issues.md#crashes-hangs-and-outages) list the cases in which reads wait for space.
