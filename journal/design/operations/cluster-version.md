# A committed cluster version for rolling upgrades

## The problem

Every release needed a full stop and had no way back. Equal wire protocols would not have been enough: each writer used its newest format,
so an old server could not recover an upgraded server's ranges, and a coordinator raised the metadata's format when it became active.

## The design

The cluster record holds a version, like Kafka's `metadata.version`. `Feature` lists what each version adds. Nodes always read the newest
formats, and write one only when their `FeatureGate` enables it. `upgrade finalize` raises the version together with the one-time migrations.

## Decisions

| Question | Options | Choice |
|---|---|---|
| How servers learn the version | A heartbeat's response; an entry of the map; a field of `WatchResponse` | The field, and only with a complete map. With the heartbeat, a server could require the `update` grant before its map had the migrated grants. A map entry would be dropped by an old server that serves pages to its peers. |
| When `finalize` returns | At the commit; when every log enforces it | The latter. It takes a map version as a change of a table does, so `TableChangeEnforcer` already waits, evicts and fences. |
| How a client announces new outcomes | A bit in each write request; the handshake | The handshake. The request's header has no free bit, and old servers ignore an unknown field of the handshake. |
| How the leader knows the other coordinators' releases | A call to each at `finalize`; the summary in their election messages | The summary. It belongs to the process that follows now, and the check is one step of the event loop, like a registration. |
| How an old coordinator is kept out | Metadata format 5 alone; ignoring its election messages; the digest's format | The last two. 0.2.0 checks the metadata's format only when it becomes active, so it would have been a voter that aborts when elected. It checks the digest when it reads its directory, and exits with that cause. |

The first plan exempted every decommissioned server from the check. But one that still runs has an open log, serves the map and can be
undrained, so it now counts while it is live.

The first attempt relied on the digest alone, which 0.2.0 also checks in a received snapshot. On an empty directory the real binary did refuse the snapshot,
but it logged nothing, because ZooKeeper reports that at a suppressed level, and it fetched the snapshot again forever. Now the others ignore it and log the cause.
In the milliseconds between the check and the commit, an old coordinator could still replace a new one and join. It would store correct bytes, and be ignored at the next election.

An old binary with an empty directory waits instead of exiting, because no reply makes 0.2.0 exit.

## Version 3

Release 0.4.0 keeps versions 1 and 2, because a directory of any earlier release must open, and a cluster may never have been finalized. One finalization raises either to 3.
`VersionMigrations` therefore receives the previous version, and runs each migration whose feature that version lacked. Metadata format 6 only marks the new version.
`PreviousFormatChecker` has the limits of both earlier releases, and the simulator's unfinalized seeds start at either. The fixture of 0.3.0 also has a stream, a stored cursor, a quota and a setting, but no standby.

## Tests

- `rowshard-check upgrade` runs the real 0.2.0, with its client in a separate class loader.
- The simulator has only one release's classes. `PreviousFormatChecker` therefore decodes what a cluster at version 1 stores, with the limits of 0.2.0.
  It sees format numbers, file names, metadata keys, protobuf fields and outcome kinds. It cannot see a new meaning in an old format.

## Rules and figures of release 0.3.0

`UpgradeTest` starts real processes on directories that commits `07e0e70`, `0793b80`, `a0193c9c` and `1a56ca9f` wrote until a SIGKILL, and finalizes the upgrade. `SnapshotUpgradeTest` does so for
the HBase schemas and snapshots of `a0193c9c`, and restores its backup. After changing `UpgradeDataset` or `SnapshotUpgradeDataset`, rebuild its fixtures with
`testing/src/test/resources/upgrade/generate-fixture`. Each [stored format](../../../docs/internals/formats/README.md) also has its own fixture.

`bin/rowshard-check upgrade OLD NEW` runs a recorded load with the client of `OLD`, or with `--new-client` that of `NEW`. It upgrades half the nodes, kills servers and
coordinators of both releases, rolls back, upgrades all nodes, and finalizes while an old server starts. It then starts the old release on used and on empty directories.
No request may fail, and the history must pass its checks. `testing/build-previous-release` builds `OLD` from the git history, once.

Three in ten simulation seeds start at cluster version 1, and most of those try to finalize during their faults. Until then, `PreviousFormatChecker` verifies the metadata and
the servers' files against the limits of release 0.2.0. A new protobuf field that this release can safely ignore goes into `version-1-fields.txt`.

It never joins the cluster, and changes none of its data. Stop it, and start the new release on the same directory.

| Node of 0.2.0 | Its log says | Then it |
|---|---|---|
| A server on its directory | `file 'identity' has format version 2, expected 1` | Exits |
| A server on an empty directory, or one that was down during the finalization | `the cluster has been finalized at cluster version 2` | Retries every 3 s |
| A coordinator on its directory | `the metadata digest has format version 2, expected 1` | Exits |
| A coordinator on an empty directory, or one from before the finalization | Only `Waiting for a quorum`. The other coordinators log the cause, and `status` names it. | Stays out of the quorum |

If an old server starts during `finalize`, exactly one succeeds: either the server joins and `finalize` fails, or the server is refused.
