# Backups

## Problem

An export under load is inconsistent and lacks idempotency keys, so a restore and a replay billed twice. A snapshot fixes both, but is lost with its cluster.

## Design

Only the chosen options were built; the others were rejected by reasoning.

| Question | Choice | Rejected |
|---|---|---|
| Who directs the job? | The command, in passes that each compute what the target lacks. Retry, resumption and increments are one mechanism. | A job in the coordinator needs stored state, and would have to store the credentials. |
| What is a file? | A part of 4 MiB: one atomic PUT, one checksum, one short call. Several servers share a large run. | An object per run needs multipart uploads, their cleanup, and state to resume. The price is 262,000 objects per TiB. |
| What names a run? | Cluster, file ID and incarnation hash. | A content hash needs a read of everything for each incremental backup. The price is that a repaired run is copied again. |
| Where do restored ranges wait? | In an incomplete snapshot, which owners repair and which survives any crash. | Visible tables would serve partial data. One final transaction would lose hours of copying to one restart. |
| S3 client | The AWS SDK on the JDK's HTTP connection: 8.6 MB of jars, none in the Java client. | Its Netty and Apache transports, and its credential and endpoint discovery. |

Three traps shaped the code:

- A run's summary names the range that wrote it, and any other range knows that the run may exceed its bounds. In another cluster a restored range could
  get that very ID, and a later merge would revive its neighbor's deleted rows. An import therefore raises the range ID counter above the backup's.
- A directory that is not shared would leave each server with a piece of the backup. Servers create no directory, and the command writes the manifest only after listing every part itself.
- A downloaded run is unreferenced until its range is imported. The server keeps its writer open under a lease, and the coordinator refuses a file that may have been collected.

An independent audit found a fourth. `accept-loss` removes runs from a snapshot, so a repeated `backup create` replaced the intact manifest with one
that lacked them, and a resumed restore skipped the range. Such a snapshot is now marked, and both jobs refuse it. `snapshot restore` does not, because it may be the only copy of the rest.

## Measurements

Four servers of 2 GiB, the backup directory and SeaweedFS 4.18 shared one virtual disk and 32 cores with other work. The snapshot had 3.11 GB of random values.
Times include the start of the command, over a second.

| Idle cluster | Transfers per server | Seconds |
|---|---|---|
| `dd`, eight direct copies at once, with fsync | | 3.5, 4.4 |
| `dd`, only the writes | | 2.1, 2.8 |
| Backup | 4 (default) | 5.8, 6.3, 6.7 |
| Backup | 8 | 4.8, 4.8, 5.0 |
| Backup again, which copies nothing | 4 | 3.0 |
| Verify, from the page cache | | 3.5 |
| Restore on three servers, which writes three replicas | 1 (default) | 8.2 |
| Restore | 8 | 7.9, 8.1 |
| S3: backup, verify, restore | 4 | 25.8, 7.1, 10.9 |

With eight transfers a backup has 69% to 92% of the rate of `dd`. A restore writes 1.15 GB/s, against 1.1 to 1.5 for `dd`. The S3 backup ran at 170 to 320 MB/s after a stall at its start,
whose cause was not established; the store had just started.

| 400 clients, 26,700 rows/s | Transfers per server | Seconds | Write p99 beyond the linger |
|---|---|---|---|
| No job | | | 2 ms |
| Four backups in a row | 4 | 4.5 to 5.4 each | 18 ms |
| Restore | 4 | 12.7 | 53 to 94 ms in each second |
| Restore | 2 | 6.9 | 17 ms over 12 s |
| Restore | 1 | 6.7, 6.7 | 6 ms over 12 s, twice |

The first guess was that the holders' schedulers suffice as pacing. They react only to appends that are 50 ms late, so a restore that saturates the disk settles
just above that target. One transfer per server is as fast on this disk, and became the default. The run with four came from an earlier series, during which a build
also ran. A distant bucket needs more transfers, hence the option.

## Backups across cluster versions

Cluster version 2 changes what runs mean without changing their layout: an idempotency key's cell name also holds its event time. Release 0.2.0 restored such a backup, and then
answered each replay with `KEY_CONFLICT`. A cluster that is not finalized would do the same after a rollback.

| Option | Verdict |
|---|---|
| A new version in the manifest's trailer | The command writes the manifest, so `backup create` of 0.2.0 against a finalized cluster would still write version 1. It would also keep that release's commands from restoring into a finalized cluster. |
| A new run format | The restore would succeed, and the ranges would then never open. |
| A check of each new field at the import | It misses what is inside the runs. |
| The cluster version in the snapshot's `TableInfo` | Chosen. Every release copies that record to the manifest and sends it with the restore's first command, and 0.2.0 refuses a request with an unknown field below 1000. |

The coordinator records the version when the snapshot completes, so a snapshot from before the finalization stays usable by 0.2.0.

## Not measured

A real network, and more than a few gigabytes. The command holds an entry for each part and lists the location twice, and `verify` reads everything on one machine.

A download of several runs can take minutes, in which nothing repairs its finished files. Like a merge, it now checks them at each step, and the job copies them again if one has lost a replica (`RunDownloadTest`).
