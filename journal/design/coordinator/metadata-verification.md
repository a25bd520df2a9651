# Verifying a coordinator's metadata

All figures are from a shared 32-core machine with a load average of 20 to 85.

## Problem

The election guard of [coordinator-election.md](coordinator-election.md) assumed that ZooKeeper's synchronization repairs an old disk. It
does not. A member that once received a snapshot has a gap in its log, and as a leader it sends that log as a diff. With commit 07e0e70, a
restored member became active with 0 of 100 committed entries in one process, and with 10,057 of 20,058 records on real processes
(`OLD_COORDINATOR_DISK_AFTER_SNAPSHOT`).

The source of ZooKeeper 3.9.6 showed more ways to a wrong state:

| Cause | Fix |
|---|---|
| A diff across a gap in the leader's log (ZOOKEEPER-2846) | Diffs come only from the transactions cached in memory. |
| A truncation keeps snapshots that hold the discarded transactions, and can leave memory ahead of the log (ZOOKEEPER-5094) | The follower refuses it, and requests a snapshot. |
| After a damaged snapshot, an older one is replayed across the gap | A received snapshot replaces all files. |
| Replay continues after a log that is absent or ends early | Replay checks the zxids, and the digest covers the rest. |
| A restored member forgets its epochs, so one zxid can name two transactions | Each pair of leader and follower has its own residue class of epochs. |
| A member that was down holds a higher epoch, which the others never saw, and wins | Votes carry the epochs of the candidate's history. |
| Another cluster's directory has a higher epoch and wins | Votes carry the cluster ID. |

The last two pass any digest, because the winner's state is consistent.

## Options

These were decided by reading, and only the chosen ones were built.

- **Always synchronize by snapshot.** One property removes the first two rows, but every failover would transfer all metadata.
- **ZooKeeper's own digest.** Replay ignores the result of its comparison, and it does not cover the map that the coordinator receives.
- **Exit on damage, or delete the files.** The first needs an operator. With the second, three damaged members would form a new, empty
  cluster. Instead a damaged member votes as empty, keeps its files until it has a verified snapshot, and vetoes empty candidates.
- **Update the digest from the old values in the database.** Damage on the leader would then enter the committed digest, and invalidate
  both correct replicas. The session keeps each node's hash instead.
- **Epochs from the wall clock** are unique and ordered, but one wrong clock could exhaust their 31 bits.
- **A handshake in ZooKeeper's authentication hook** runs once for each connection, so it would be stale. A summary in each message is
  as current as the vote. It costs reflective access to one field of `QuorumCnxManager.Message`.

One verification of 60,000 entries of 600 bytes takes 172 to 179 ms of CPU cold, and 118 to 144 ms warm, with C1 (three processes). A
failover has two in sequence: before the vote and before the term. A hash maintained in each member's `DataTree` would remove the first.

## Every live server must answer

After 3 s a majority of the servers used to suffice. One partition and one old disk could then hide the only server that had acted on a
batch. Requiring every known server would let a long-dead one block elections. So the rule names the servers that are live in the
candidate's metadata, since the voter's own list may be old. The cost: if a coordinator and a live server do not return from a full
restart, an operator must start the third coordinator. A batch that only unknown or evicted servers saw can still be missed while they are
unreachable.

## Versions are not ordered across branches

Old metadata does not name servers that joined later, so the survey cannot ask them. With commit 0793b80 it became active in 7 of 7 runs. A request with a
higher version made it step down, but its first commit in the new epoch had a higher zxid still, and passed from then on.

| Option | Result |
|---|---|
| Stay down after the first higher version | The first commit usually precedes the first request. |
| Require the version's epoch in the history | A disk restored within one epoch has that epoch. |
| Record each epoch's last version, and test membership (chosen) | Exact for the last 1,024 epochs. Epochs that ended before the upgrade have no recorded end. |
| Store the contradiction in the metadata or a file | Survives restarts, but needs a command to clear it. Servers repeat their versions several times a second anyway. |

Resigning is too late, because the known servers act on the old metadata within milliseconds, and then no branch has every version. So standbys
record the versions in requests, by cluster, and elections use them. Heartbeats and retries now carry the current version too. Two restarted members
listen for 2.5 s first. Evidence can arrive after a member has raised its vote, which ZooKeeper never lowers, so the round then restarts.

A term also took the `DataTree` before its claim, and a snapshot can replace that tree. It now takes it afterwards, and requires the claim's zxid in it.

## What the random test found

| Seed | Finding |
|---|---|
| 110 | A log failed its checksum with no injected fault. `FileTxnLog` pads from the position of the last sync, so the final zero byte can land inside a transaction larger than the preallocation. We had lowered that to 256 KiB. It is now off; the padding was sparse anyway. |
| 111, 133, 154 | A winner whose follower had died, or had joined another leader, stayed out of elections for 30 s. The first fix waited for a notification, which never comes in the second case. A timer replaced it. |
| 152 | The first rule for exiting counted the summaries of other members, so two foreign directories in succession stopped a correct member. Now only an established leader of another cluster does. |
| 166, 200, one more | Stopping a member raced with its threads: an exit with an error, or a write after the stop. |

After these fixes, seeds 100 to 313 passed in 279 of 280 runs. The other was the twentieth seed in one JVM, and exhausted its 1.5 GB heap,
because some stopped members stay reachable. Histograms showed one `DataTree` for each member, so elections retain none. That seed passed in a new JVM.

With the diff from the log restored, 2 of 37 seeds found a wrong replica. One of them is the seed that `mvn verify` runs.

## Not covered

- The first digest certifies whatever the first leader holds. If that replica had already diverged under 07e0e70, the others adopt it.
- The random test stops members inside one process. It has no partitions or pauses, and drops no unsynced writes.
