# The read of a closed log

## Problem

Apart from [the flush](open-before-flush.md), the read was most of a recovery: on 30 machines 0.5 of 0.7 s after one server's loss, and 3.5 of 4.3 s after a rack's.
All owners waited for the scans of the same few holders. Ten logs did not fit in the replay pool of 48 MiB, so each owner postponed other logs, and holders scanned them repeatedly.
A restarted server read its own log twice.

## Changes

| Change | Gain by itself |
|---|---|
| A holder compresses each page in parts of 64 KiB. | One scan of 22 MB of records for 29 owners takes 39-61 ms of CPU instead of 87-113, and pages grow by 3%. A process's first scan takes 93-108 ms instead of 127-153. Three alternating runs of a microbenchmark. |
| The store opens during the read, in spare session memory. | `OPENING_STORE` in the table |
| The read starts before the commit of the fence. | That commit, about 35 ms, moves from `FENCING` into the read. |
| The replay pool doubles with unused session memory. | Not measured alone. It probably accounts for most of the restart's shorter read. |
| Owners avoid holders that the coordinator lists as slow. | Not measured |

## Measurement

`benchmark/probes/failover-steps` ran seven servers and three coordinators on ten cores of a quiet machine, at 6,570 rows/s per server. Cells are the ranges of three alternating runs of commits
`72060568` and `db93d2af`. The later one also has other changes to failure detection and the write path, which affect the stalls. Steps are those of the median owner, in ms.

| | Pause of one, before | After | Kill of two, before | After | Restart, before | After |
|---|---|---|---|---|---|---|
| Fence | 59-89 | 31-39 | 54-101 | 38-49 | 566-910 | 475-573 |
| Log read | 340-528 | **419-491** | 777-1,341 | 629-661 | 6,080-7,092 | 1,987-2,241 |
| Opening the store | 43-67 | 0 | 145-212 | 0 | 316-387 | 0-5 |
| Waiting to replay | 0 | 0-5 | 126-195 | 21-42 | 2,110-3,122 | 1,477-1,972 |
| Replay | 65-73 | 52-71 | 98-101 | 35-61 | 361-426 | 257-307 |
| Flush, or copy of the tail | 236-346 | 49-70 | 319-454 | 50-62 | 783-1,000 | 375-407 |
| Longest stall of its puts | 849-1,028 | 614-756 | 276-329 | **371-413** | | |
| Of its counters and gets | 1,560-1,961 | 1,147-1,244 | 1,792-1,869 | 988-1,088 | 13,118-14,594 | 10,893-11,573 |
| Of other ranges | 211-339 | 220-292 | 265-343 | 214-366 | | |
| Seconds from the kill until the p99 is under 500 ms | | | | | Over 23 | 20-21 |

The restart's stalls are those of all writes. No write failed. All holders together scanned 200-212 times in 8.0-8.4 s, instead of 336-362 times in 14.0-17.4 s.

## What remains

- **One server's read is no shorter,** although scans are cheaper. It is each process's first failover, and the read now shares its cores with the opens. The guess that scan CPU decides it was wrong here; no profile was taken.
- **Puts stall 0.1 s longer after a kill.** The earlier read may delay the commit of the fence. That was not tested.
- A holder returns to its event loop twice for each scan, which a starved loop makes slow. That was [the main cause](busy-recovery.md) after a rack's loss.
- After a restart, all ranges are open long before the backlog is saved. On 30 machines, compilers then took 0.5-0.8 of two cores. In one run there, lowering only the optimizing compiler's priority on half the servers made no clear difference; see also [cold-start.md](../runtime/cold-start.md).
- Both tests of `SaturationScenarioTest` still fail. In the restart, ranges open within 10 s, and then overloaded servers switch segments and are evicted. In the failover, an owner needs 1.9 s to receive
  its pages at that test's cost per byte, and nothing paces them at the receiver.
