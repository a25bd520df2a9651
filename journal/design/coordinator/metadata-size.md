# The size of a coordinator's directory

## Problem

In a 30-minute run on four servers, a coordinator's directory grew by 1 MiB a minute and was never purged. ZooKeeper took a snapshot after
128 to 256 MiB of log, a limit chosen for 300 servers. A small cluster would have grown for hours, to most of a gigabyte, and replayed
up to 256 MiB at a restart, for under 1 MiB of metadata.

## Options

- **A smaller fixed limit.** At 300 servers the old limit already gave a snapshot about once a minute, so 2 MiB would write snapshots
  continuously. Not built.
- **A limit in proportion to the last snapshot.** Chosen. ZooKeeper has no such setting, but asks its log for the size that it compares with
  the limit. `DurableSnapLog` subtracts four times the last snapshot's size, and the fixed limit is 2 MiB. Snapshots add at most a quarter to
  the bytes written. Preallocation went from 8 MiB to 256 KiB, because ZooKeeper counts it as log.

In a new 30-minute run on three servers, snapshots took 0.2 MiB and came every two to three minutes. The directory stayed at or below 10.8 MiB.

## Old disks

With earlier purges, a member that returns with an old disk more often needs a whole snapshot from the leader. The election guard compares
versions and does not depend on the log. `UntrustedDiskTest.oldDiskCatchesUpAfterTheLogOfTheBatchWasPurged` writes 30 MB, purges, and checks that
the old disk still forms no quorum with a lagging member, and that the batch survives on those two alone once they have caught up.

## The heap

With 256 MiB, 180,000 ranges stopped two coordinators, and would again at each restart. Measuring the live heap would depend on the collector's timing and
could not be simulated, so `MetadataBudget` estimates it from the records. A flush cannot be refused, so a range is admitted at its mature size, then 12 runs, and servers
refuse writes only if manifests outgrow that. On real processes with 256 MiB, 36,000 empty ranges took 43 MB of the active coordinator's heap and 27 MB of a
standby's, and 9,000 more were refused. 
With 53,000 ranges of 18 runs, the limit of 256 MiB, an active coordinator twice ran out of heap, although the estimate was right. The causes were not in the records:

- A backlog of commits became one batch, which was staged, and ZooKeeper cached 8 transactions of 4 MiB in several copies. Commits now wait while a batch is full, and transactions scale with the heap.
- A lambda kept the entries of the term's start. A former leader kept its term through a connection's listener, and its replaced database through its last session.
- An audit of 40 servers listed every replica at once, in 27 MB.

Then four failovers passed without a full collection, with 86 MB of 201 live on the active and 69 MB on a standby. No test detects a retained term.

Dropped tables stayed in the map so that any cache could learn of the drop. Expiring those entries by age would leave an idle client with a table that is gone. Instead one entry
lists the tables that remain up to an ID, which stays true forever and replaces any number of drops.

## Day 30

At its time to live a range has about 80 runs, so 300 servers have 4.8 million, with 21.6 million replicas and shards. In a prototype, manifests of half that
size took 218 MB and stopped writes, and the per-server sets of file IDs took 515 MB and 8.8 s to build.

- **Manifests are packed without loss.** Rounding timestamps and moving fields out of the summary gave 68 MB in the prototype, but would tie the protocol to the run format.
  Manifest files behind a pointer would have needed a second garbage collector.
- **References are bits,** with a map for counts above 1. An audit lists its servers' files from a snapshot, on a background thread.
- **A standby keeps the references current.** Once a second it compares its replica with the last one that it indexed. Each record counts by itself, so the read
  needs no consistency. Keeping all of `Metadata` current would need a second path for every change, and indexing after the start would validate no commit meanwhile.
  It costs a standby about 0.25 core at day 30, half of it for the comparison.
- **A range is admitted if 20 runs would stop no write.** A reserve of 80 runs refused 30,030 ranges with long keys at 512 MiB, whose records take a fifth of the heap.
  It was also needless: the run budget makes compaction fit the heap, down to under 15 runs per range in the model.

`FleetLoad` ran 60,000 such ranges at 1,800 manifests a second against three real coordinators, on 32 shared cores. The first attempt needed directories in memory and
a `silence-timeout` of 3 s, and its failover took 8.5 s. We had blamed the disk, but starved threads were the cause: the generator had 4 for 300 servers, and
Linux gave all processes of one session a single share of the CPU. Each model server now has a thread, and each process a session. All runs below have default settings and the real disk.

| Change, cumulative | SIGKILL; SIGSTOP, s | Load average |
|---|---|---|
| None | 6.9; 5.5 | 16 to 21 |
| Standbys keep the references | 3.1 | 62 |
| A commit decodes only the runs that differ. Log files roll at 8 MiB, because a member reads the newest before it votes. | 2.0; 2.8 | 69 to 78 |
| Separate sessions | 1.5, 1.0, 2.0; 1.7, 2.0, 2.1 | 44 to 67 |
| Commits in time slices | 3.3, 2.6, 2.9; 2.3, 2.2, 2.2 | 89 to 123 |
| Bounded batches and audits | 2.0, 1.5, 1.7; 2.1, 2.0, 2.0 | 53 to 59 |

A failover of 1.7 s after SIGSTOP had 0.75 s of silence, 0.2 s for the digest, 0.3 s for the election and synchronization, 0.1 s for the session, 0.25 s for the digest again, and 0.1 s for the last comparison.
Hashing the digest in parallel gave 1.3, 1.6, 1.9 s after SIGKILL and 2.1, 1.9, 2.2 s after SIGSTOP, at a load average of about 20, and was dropped. The term then waits
0.2 to 0.4 s for the preload, which updates the references and builds the other indexes one after the other.

Commits of up to 80 s had two causes. The listener accepted one connection in each iteration of a busy loop. And a backlog delayed heartbeats beyond their timeout, so servers
reconnected and repeated their commits; one starved run committed nothing for 25 s. The time slices address that, but were not measured under the same starvation.

In 220 s at load averages of 58 to 160, with a snapshot of 137 MB on each member, no server was evicted. In the median 5 s, commits took 46 ms at p50 and 196 ms at p99, and the longest took 2.2 s.
The live heap was 399 MB on the active and 230 MB on a standby. Members now choose the log's margin at random, so that a quorum does not write its snapshots together; that gain was not measured.

At `30c9edcc`, in three runs on a dedicated machine, failovers took 2.17, 1.72 and 1.70 s after SIGKILL and 2.34, 1.97 and 2.11 s after SIGSTOP, and evicted no server. **Only the third run held the update rate**,
with a p50 of 0.12 to 0.46 s. In the others the host withheld 400 and 210 CPU seconds, against 53, and the p50 was 2 to 16 s. On the shared machine at a load average of 22, commits took 19 ms at p50 and
57 ms at p99, and the active coordinator's loop 0.44 core. So the headroom is about twofold. A third of that loop decodes a commit's file lists, five times each.

## Rules and figures of release 0.3.0

ZooKeeper's snapshots and transaction logs are in `version-2` under the coordinator's data directory. It takes a snapshot
once the log has grown by four to six times the last snapshot's size and at most 2 MiB more, and keeps three.
A snapshot is named `pending-snapshot`, and never loaded, until the synced log has every transaction in it.

A member that lacks more than the leader's last 7 transactions, or has one that never committed, receives a snapshot, which
replaces all its snapshots and logs. If the leader lacks more than its last transaction, they stay in `replaced-VERSION` beside `version-2`, which nothing reads or deletes.
If it lacks only the last, which may never have committed, they stay in `unconfirmed-VERSION`; the three newest of those are kept. With `n` coordinators, an epoch is `leaderIndex * n + followerIndex` modulo `n * n`, so a member
with an old disk cannot repeat an epoch with another partner.
