# Snapshots

An export under load is inconsistent and omits idempotency keys, so a restore and a replay count some events twice.

## The cut

| Option | Result |
|---|---|
| Flush each range, without coordination | A client can see a write that the snapshot lacks, and then write to a range that has yet to be captured. This is the injected bug `SNAPSHOT_WITHOUT_HOLD`. |
| Hold replies until all flushes end | Not built. A creation, which is mostly those flushes, took 1.4 to 2.1 s below. |
| Hold replies until all memtables are frozen | Chosen. The flushes follow without a hold, and yield to those that are due. |

The coordinator sends each owner three requests: one that opens the connection and checks the ranges, the capture, and the release. A release
that finds its hold timed out, after 400 ms, fails the attempt. So does a changed epoch. The steady write path gains one null check for each log group.

## Representation

A snapshot is a set of hidden tables with ordinary ranges, so reference counts, repair, the scrub, decommissioning and loss reports cover its files.
The costs: each snapshot takes as much metadata as its tables, and each range repairs its own copy of a shared file.

Time in a snapshot is recorded as an expiry pause of the table. A restore therefore keeps the remaining lifetimes without rewriting a timestamp.

## What failed

- **Keys that expire during the creation.** The pause starts before the capture, but its flush drops keys by the source's later cutoff. A restored table
  took a replay of such a key for a new event. A snapshot now stores the source's key cutoff at its completion.
- **Failover.** A snapshot's ranges waited for the dead owner's log, in which they have no record, and counted toward the new owners' shares of the replay.
  They now open at once, and are spread separately. The gain was not measured.
- **A delayed request.** In 1 of 50,000 seeds, a `CAPTURE` of a failed attempt arrived after the next attempt's, and replaced its unsent capture. That attempt
  waited forever, and blocked all snapshots. An owner now refuses an ID below the latest.
- **A weak simulation.** 40 seeds with all faults missed `SNAPSHOT_WITHOUT_HOLD`. With the fault `DELAYED_CAPTURE`, 2 of 20 find it.

## Measurements

Four servers with 800 ranges on one machine of 32 cores, under `rowshard bench --clients 400 --duration 130 --verify sampled --idempotency-keys` (26,700 rows/s).
Beside it ran `rowshard-check snapshots --interval 35`, whose 16 synchronous writers give the latencies. Other work kept the load average near 38.

| Snapshot | Creation | Longest write in the 35 s before | Longest write during it |
|---|---|---|---|
| 1 | 2.1 s | 83 ms | 197 ms |
| 2 | 2.0 s | 41 ms | 105 ms |
| 3 | 1.4 s | 49 ms | 74 ms |

All three cuts were consistent. The benchmark had no error, and its longest latency beyond the linger was 177 ms.
