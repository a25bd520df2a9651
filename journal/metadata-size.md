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
could not be simulated, so `MetadataBudget` estimates it from the records. A flush cannot be refused, so a range is admitted at the size of 12 runs, and servers
refuse writes only if manifests outgrow that. On real processes with 256 MiB, 36,000 empty ranges took 43 MB of the active coordinator's heap and 27 MB of a
standby's, and 9,000 more were refused. The estimate for runs comes from earlier measurements and was not checked again at the limit.

Dropped tables stayed in the map so that any cache could learn of the drop. Expiring those entries by age would leave an idle client with a table that is gone. Instead one entry
lists the tables that remain up to an ID, which stays true forever and replaces any number of drops.
