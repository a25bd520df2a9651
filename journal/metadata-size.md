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

The new trigger has not run at 300 servers.

## The heap

With 256 MiB, 180,000 ranges stopped two coordinators, and would again at each restart. Measuring the live heap would depend on the collector's timing and
could not be simulated, so `MetadataBudget` estimates it from the records. A flush cannot be refused, so a range is admitted at its mature size, then 12 runs, and servers
refuse writes only if manifests outgrow that. On real processes with 256 MiB, 36,000 empty ranges took 43 MB of the active coordinator's heap and 27 MB of a
standby's, and 9,000 more were refused. The estimate for runs comes from earlier measurements and was not checked again at the limit.

Dropped tables stayed in the map so that any cache could learn of the drop. Expiring those entries by age would leave an idle client with a table that is gone. Instead one entry
lists the tables that remain up to an ID, which stays true forever and replaces any number of drops.

## Day 30

At its time to live a range has about 80 runs, so 300 servers have 4.8 million, with 21.6 million replicas and shards. In a prototype, manifests of half that
size took 218 MB and stopped writes, and the per-server sets of file IDs took 515 MB and 8.8 s to build.

- **Manifests are packed without loss.** Rounding timestamps and moving fields out of the summary gave 68 MB in the prototype, but would tie the protocol to the run format.
  Manifest files behind a pointer would have needed a second garbage collector.
- **References are bits,** with a map for counts above 1. An audit lists its servers' files from a snapshot, on a background thread.
- **The index is built during the load.** Building it afterwards would shorten a failover by seconds, but no commit could be validated meanwhile.
- **A range is admitted if 20 runs would stop no write.** A reserve of 80 runs refused 30,030 ranges with long keys at 512 MiB, whose records take a fifth of the heap.
  It was also needless: the run budget makes compaction fit the heap, down to under 15 runs per range in the model.

`FleetLoad` ran 60,000 such ranges at 1,800 manifests a second against three real coordinators with the default memory. The machine had a load average of 55 on 32 cores.
With its shared disk and the default `silence-timeout`, transactions took up to 5 s, model servers were evicted, and no run reached a usable steady phase. So the directories were in memory, and the timeout was 3 s.

| One run | |
|---|---|
| Snapshot | 137 MB |
| Live heap of the active; of a standby | 486; 188 MB of 1,208 |
| CPU of the active; of a standby | 0.8; 0.08 cores |
| Commit latency, p50; p99 | 23 to 32; 76 to 121 ms |
| SIGKILL of the active, until its successor has loaded | 8.5 s, of which 5.7 s are the load |
| Longest commit in that failover | 29 s, and 8.8 s in the run before; the difference is not explained |
| Replicas verified 25 s after the load | 63% |
| One server stops; a tenth stop | 1.0; 13.7 s, and 0.3; 5.4 s in the run before |

No failover caused an eviction. In the run before, a wrong hash in the generator kept every server under audit. That cost 1.8 cores and a p99 of 500 to 1,000 ms, probably because 64 checks
were encoded in a row. They are now spaced.
