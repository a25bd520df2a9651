# The starting architecture

## Problem

Per server, the fleet is 4,000 connections, 5,000 requests/s of 1.33 rows, and 200 ranges at 33 rows/s each. Prototypes
measured before this code existed (one 32-vCPU AMD EPYC guest, JDK 17, loopback) showed where the CPU goes:

| Term | Prototype figure |
|---|---|
| One request and reply through Netty epoll, 2,048 connections, 5,000/s | 33-39 µs |
| One 14 KB append synced on three replicas: pre-written files with O_DIRECT / BookKeeper | 519-930 µs / 2,238-2,472 µs |
| One 16 KB sync: growing file / pre-written file | 0.50-0.67 ms / 0.22 ms |
| Memtable, flush and one compaction of a 1 KB row: arena sorted at flush / RocksDB | 7.4-7.7 µs / 15 µs |
| Stall when one log replica pauses, BookKeeper at its shortest timeout | 1.6-1.8 s |
| HBase 2.6 with real syncs, 40,000 rows/s on 6 servers | 3,770-4,080 rows per CPU second |

Their best runs add up to 37 µs per row with one group per 10 ms. So: one log per server on our own segment store, our own
small LSM tree whose runs are replicated files, and nothing per range that costs a thread, a timer or a sync. A consensus
group per range cannot batch at 33 rows/s, and makes three replicas pay for every compaction.

## Mechanisms that were simplified

These were chosen by reasoning, not by building both sides. The simulation is the evidence that they keep the invariants.

| First plan | Built instead | Why, and what it costs |
|---|---|---|
| Servers write their manifests to ZooKeeper | Only the active coordinator uses ZooKeeper; servers send it numbered, full-state commits | Every compare-and-set is plain code in one state machine, which the simulator runs. It costs one more hop per commit. |
| The coordinator commands opens, moves and splits | Servers long-poll their complete assignment list | No command can be lost, repeated or reordered, and a new coordinator has nothing to resume. |
| A split hard-links runs on three holders | Both halves reference the same files, and the coordinator counts references | A split becomes a release with a key, with no step of its own to interrupt. |
| One recovery decides a dead log's end | Each new owner fences and decides alone | Ranges may disagree only about groups that were never acknowledged, and no mutation spans ranges. It removes a metadata transaction from failover. |
| Repair adds a replica to a file | Repair copies the run to a new file | A file's replica set is immutable, so no deletion can race a copy. It writes three replicas instead of one. |
| The map keeps a history of deltas | Entries are indexed by the version of their last change | A snapshot is the delta from version 0. [Merges](../operations/range-merges.md) later added an end key to some routes. |
| Locations are published when a range opens | They are published at assignment | A failover is one map version, so each client needs one long poll. Clients retry against an opening range for a few hundred ms. |

The first version in which all modules met passed the demo, with a SIGKILL under load, on its first run.
