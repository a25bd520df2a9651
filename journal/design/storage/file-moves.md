# Moves of files

## Problem

A minute after four servers grew to eight, the old disks were 62 to 70% full and the new ones 7 to 9%. Only merges and expiry freed an old disk, which takes 30 days for cold runs.
The balancer moved the ownership of large ranges, which moves no byte. That resource of the cost model is deleted.

## Options

These were argued, not built.

| Option | Verdict |
|---|---|
| Owners choose files from published disk use | No central work, but an owner cannot know that a snapshot or a sibling shares a run. Its copy would free nothing, so the disk would stay full and cause more copies. |
| Change one holder under the same file ID | A third of the writes for replicas, but deletion, audits and manifests all rely on holders that never change. Shards, which are 95% of the bytes at day 30, already move singly. |
| **The coordinator plans from the manifests, and owners copy as in a repair** | Chosen. It stores nothing, so a crash only abandons a copy. |

- **Fill is `stored / (stored + free)`, not the volume's use.** With the latter, a volume that other programs half fill would lose all its runs in an empty cluster, and garbage that awaits deletion would count.
  The price is that unequal logs show as unequal use of small disks; see below.
- **Files are sampled at random.** Moving the oldest would let expiry empty the new servers again.
- **Replicas go to copysets that exist,** so that three failures are no more likely to lose a file.
- **A move has at most three shards,** so the file stays readable if all new holders leave before the commit. The coordinator refuses a replicated file whose holders were all decommissioned meanwhile.
- **Snapshots adopt the copy:** the coordinator rewrites their manifests in a new epoch. That also fixed [the repair of shared runs](../../bugs/backup/snapshot-repair-still-fails-writes.md).
  A live range cannot adopt one so, because its owner still reads the source. Siblings therefore trim, and the runs that restored tables share stay.
- **A backup keeps the snapshots' runs in place.** It names runs by ID, so every move would restart its pass.

## What failed

- **The first rounds overshot,** from 11% on all disks to 9% and 12%. The metadata had dropped a source before its server's free space rose, so the capacity seemed smaller. It is now the highest of five rounds.
- **Known copysets alone stalled** at fills of 10.1 and 12.0%, because each copyset of the emptiest server had a full one too. A plan that is otherwise empty may now add a copyset.
- **Requiring that a move does not cross the two fills** left differences of several files. Any move that lowers the cost by the tolerance now counts.
- Servers that join seconds apart make the first round fill the first of them too far: 154 moves instead of about 100, for 96 runs. At real sizes a round is a small part of the data.

## Measurements

Four real servers grew to eight on 2 GiB of tmpfs each, with about 3 GiB of runs and 3,000 rows/s. The machine had a load of 55 to 75 on 32 cores, and each row is one run.

| Moves | MiB of runs on old; new servers | Volume use on old; new | Time; MiB moved | p99 of a second beyond the linger: median; worst |
|---|---|---|---|---|
| Off | 611 to 837; 71 to 90 | 44 to 56%; 8 to 12% | | 1; 8 ms |
| On | 389 to 399; 425 to 429 | 32%; 25 to 26% | 16 s; 1,500 | 1; 119 ms |
| On | 372 to 397; 432 to 452 | 37 to 42%; 27 to 31% | 34 s; 2,000 | 1; 148 ms |

Before the growth, the p99 was 1 ms in every second. The runs end within 10% of their mean, but **the volumes only within 13 and 24%**: the old servers kept 250 to 500 MiB of other files, and the new ones 100 to 200.
That excess is there without moves too. A later run, which ended 15% from the mean, listed it: 208 to 232 MiB of log segments and 48 to 72 MiB of recycled ones on the old servers, against 96 to 152 and at most 8 on the new ones.
The fills were 21.7 to 22.2%, so the disks would become full together. Logs did not count as stored bytes then.

The slow seconds are the first one to three of the moves. The new processes are log followers that have not compiled their code yet, which is the likely cause. A slow start of the moves to each server is untried. In that later run the worst second had a p99 of 2 ms, with the same code for moves, so the spike does not always occur.

### Counting the logs

The excess of the old servers does not end by itself. A log keeps the spare segments of its busiest time until it uses them, and at 190 KB/s that takes 45 s for each. The same growth ran for 150 s at 1,500 rows/s, once for each variant:

| Fill | Largest deviation of a volume's use from the mean, after 30; 60; 90; 120; 150 s | MiB of runs on old; new servers after 150 s |
|---|---|---|
| Runs only | 25; 26; 24; 20; 19% | 333 to 368; 386 to 389 |
| **Runs, log replicas and recycled files** | 3; 3; 2; 2; 1% | 211 to 309; 421 to 508 |

The price is that about a quarter more bytes move, and that some move back when the logs shrink: both variants were 8% from the mean just after the load's end. Releasing surplus spares would remove the cause, but spares decide how fast a log leaves a slow follower, so they were left alone.

Counting logs always failed in the simulated scenarios, whose logs are three times their runs: every run left the old servers, which were still the fuller ones. So logs count only while the runs outweigh them.

The planner was timed alone, on 60,000 ranges of 80 runs on 300 servers:

| Step | CPU time | When |
|---|---|---|
| Model of 600 disks | Under 1 ms on the loop | Every 2 s |
| References to all manifests | 5 to 7 ms on the loop | Each plan |
| Plan: 5,970 moves of 4.9 TB after doubling, or 64 of 18 GB for one new server | 2.0 to 3.7 s in the background | At most a tenth of the time, while disks are uneven |

Nine real servers with coded runs and two snapshots grew to twelve, with kills of a source or owner, a target and the coordinator. They rewrote at least 548 shards, ended within 5% of their mean, and lost no row.

Moves that recur in an idle cluster were suspected to be a cycle. In the simulated cases examined, each burst followed a change of the stored bytes, and the moves ended once those were constant.

A backup uploads a moved run again, because it names runs by file ID. Keeping the name needs the original ID in every manifest, which is a change of a stored format.

Not measured: moves on real disks, where their I/O competes with the log, and the gain of weighting copysets by itself.

## Rules and figures of release 0.3.0

Files move so that each server keeps a share that fits its disk, as far as the racks allow. A disk's *fill* is the size of its runs, change files and log files, divided by that size plus its free space. Logs do not count while the cluster's logs outweigh its runs.
New files prefer disks with free space. Once two fills differ by a tenth of the mean, and by one percentage point, existing files move until half of that difference remains.

The range's owner moves a file as it would repair it, with the I/O share of merges, and only while it has no repair to do. It replaces up to three shards, or copies a replicated file, preferably to three servers that already share files.
Slow, drained and full servers receive nothing.

Snapshots adopt the moved file, and a run that a split left shared is trimmed instead of moved. A run stays if a restored table shares it with another table, if both a split and a snapshot share it, or if a snapshot has it while a backup runs.

`status` and `rowshard_coordinator_disks_excess_bytes` show the bytes left to move, and `rowshard_coordinator_files_moved_bytes_total` gives the rate. `balancing=false` stops the moves.

## The test's sizes

`198613a2` doubled the files of `FileMoveScenarioTest`, and one test's new servers. Undoing that failed 15 of 120 cases with eight seeds.

- Three new servers with twice the disk cannot become even, because each would need 1.2 shards of every file. They end with one, and a separate test now requires that.
- With 48 files, one of eight seeds ended within the test's 10% but still reported 80 KB as left to move. The test of volumes, which came later, failed with six. So the files remain doubled.
