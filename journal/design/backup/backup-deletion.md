# Deleting backups

## Problem

Backups in a location share parts. A new backup skips the parts that it finds there, so a deletion that runs beside it could remove a part that no manifest lists yet.
A location offers only atomic creation, listing and deletion, and the commands may run on different machines, with or without a cluster.

## Options

| Option | Assessment |
|---|---|
| One lock with a lease | A paused deletion resumes after its lease and removes a part that a new backup relies on. A crash blocks every backup until the lease ends. |
| Delete only parts older than a grace period | A new backup reuses parts of any age. |
| Never reuse a part's name | Safe without an operator, but it changes the manifest and the upload request, so the previous release could not restore. |
| A lock in the coordinator | Several clusters share a location, and the source cluster may be gone. |
| **Claims of runs, without expiry** | Chosen. It needs no clock, and a crash blocks only a backup of the very runs that were being deleted. |

Pruning the oldest backup claims runs that the table has long since merged away, so an interrupted deletion normally blocks nothing. Otherwise the operator states that it is stopped.

## Details that the argument needs

- A backup's claim stays until that backup is deleted. The first version deleted it after the manifest, and then failed against a bucket that permits only list, get and put,
  which is what the manual had asked for.
- A deletion of a backup that is still running removes its claim. The backup therefore lists its parts once more after it has stored its manifest, and repairs what is missing.
  If it crashes just then, its own manifest can lack parts, which `list` reports.
- S3 answers a conditional creation with status 409 during another request for that name, such as its own first attempt. A refused claim is therefore read back before it counts as stored.
- S3 deletions are not retried, because a late first attempt could follow a new upload. A failure leaves the claim.

## Late requests

The operator's statement was not enough: a command can have exited while its request is still in flight.

| Option | Assessment |
|---|---|
| Release a claim only after the 15 minutes of a signature | It needs clocks, blocks backups meanwhile, and assumes that the store checks the time when it executes the request. |
| Delete with `If-Match` | A new upload of a part has the same ETag. |
| A generation in each part's name | It changes the manifest and the upload request. |
| **A tombstone, and a generation in the directory's name** | Chosen. Servers and earlier releases treat `cluster_id` as an opaque directory, so they need no change. The backup copies all its runs once more. |

A manifest's name must stay, so a backup whose name is in a tombstone stores a copy inside a claim, which every release deletes with the backup.
Releasing a claim is now safe even if its command still runs. The first version also removed the claim's file, which [exposed backups of 0.3.0](../../bugs/backup/repeated-delete-breaks-older-create.md).

## Evidence

`BackupDeletionTest` runs the real classes on a store in memory, with 1,500 seeded interleavings of single steps, kills, and listings that omit whatever they may.

Removing or reordering one step at a time gave 15 mutants, of which five passed those tests. Three of them now fail: a manifest stored without a prior listing, a listing before the check for deletions, and uploads
during a deletion. The second needs four exact switches, so a test enumerates them. No damage is known from the other two: deleting the manifest before the claim, and ignoring the deleted name in the second read.

On real processes, 31 rounds killed or paused a deletion or a backup beside the other, with 3,000 extra parts each. Every surviving backup verified, and no file leaked.

## Not tested

NFS. A client there may cache a listing; claims share the manifests' directory so that storing one invalidates that cache.
