# Erasure coding of cold runs

## Problem

A retained 1 KB benchmark row took 1.4 KB over three replicas, and 0.95 KB with zstd. At 300 servers and 30 days, the disks cost 25 times
as much as the CPU. The target was 0.55 KB, surviving two machines or one rack.

## Options

| Code | Space | Verdict |
|---|---|---|
| XOR parities | About 1.75 to survive two machines | Encodes at 0.03 µs per KiB, but misses the target |
| Reed-Solomon 6+3 | 1.5 | Chosen: three racks can each lose their three shards. Ozone's arithmetic encodes at 3.2 µs per KiB, or 1 µs per row; [our own loops](background-cpu.md#erasure-coding) later took a fifth of that. |

- **A shard is an ordinary run replica with its own ID.** Uploads, checksums, scrubbing and the proof that a file is garbage apply unchanged. With one ID for
  all shards, a replaced shard on a returning server would stay for as long as its file.
- **A repair yields a new file ID.** The first plan swapped a shard inside the file. Then one ID would have had two sets of holders after a split, and the coordinator
  compares manifests by ID.
- **Holders are random for each file,** so a lost server's 60 TB of repair reads spread over all disks. They are weighted by free space, up to twice
  the mean, or a new server would get a shard of every file. Owners learn it from their checks of replicas; in the map, each change would be a commit and reach every client.
- **Without a holder, repair replicates.** The delay of 10 minutes covers a reboot. At first that also held for a whole rack. But with three racks it triples
  the data of the other two, which fills any cluster that is over a third full, and refuses writes even after the rack returns. An absent rack now waits for
  `declare-lost`, and its files have no redundancy meanwhile. That rule also kept the only machine of a rack from ever being replaced (seed 6036123 at
  `adfeb853`), so it now needs two shards of the file in the rack.
- **A new coded file has no replica on its owner,** and a decommission waits only for committed files. A scripted test removed four holders during a delayed commit, and
  lost the run. The writer now fails when a holder leaves, and the coordinator closes the log rather than commit a file that needs such holders.
- **Read responses have a checksum.** A copy verifies the run's sections, but a shard repair cannot: one bit that flipped in transit was stored under a valid block checksum.
- **At most eight reads per owner hedge at once,** since each costs six more.
- **The coordinator counts misplaced and unreadable coded files in its audit's scan.** An index of 1.2 million random holder sets would not fit its heap.
- **The scrub follows a deadline,** and orders files by a hash that the clock indexes. The old order restarted with the process, so weekly restarts would never have reached its end.

## Measurements

Twelve real servers on one machine took the `equilibrium` shape at 4,000 rows/s, with a time to live of 200 s, 24 ranges and `max-log-size=1MiB`. From second 233 on,
all run files took 412 to 416 MB, counters, appends and idempotency keys included. That is 548 bytes for each live put, and no answer was wrong. The logs took another
1.9 GB, whatever the data. The model gives 501 bytes at day 30.

At 80,000 rows/s on separate machines it was 606 bytes, and at 16,000 on one machine 580: 492 in shards and 88 in replicas. We suspected the second that a commit waits,
but the replicas' ages showed a sawtooth of 60 s. A flush that was merged before its first commit was in no manifest, so only the periodic scan deleted it. Commits now name
such files: 519 to 537 bytes, of which 484 are shards and about 33 the open windows. A higher zstd level would save at most 8.

The first 60 seeds with 9 to 13 servers passed, but only one brought a file down to six shards. With the fault `SHARD_LOSS`, and a last phase that deletes three servers'
shards and empties all caches, 41 of 150 seeds with disk faults do.
The counters `shard_holder_fault.*` show each fault that strikes a holder of a committed shard. In 150 seeds with disk faults, each of the 12 kinds did so in 8 to 19.

## Repair rate

Replacing a shard reads six, so 10 TB cost each of 299 disks 234 GB. `RepairBandwidthTest` simulates 11 owners on disks of 125 MiB/s, beside 16 MB/s of logs on each:

| Jobs per owner | Repair I/O per disk, MB/s | Slowest commit, ms |
|---|---|---|
| **2** | 78 | 87 |
| 4 | 80 | 81 |
| 8 | 79 | 78 |

That is 50 minutes without flushes and merges, so the delay fell from 15 minutes to 10. Repair reads no longer share the queue of merges.

About a twentieth of a server's bytes are replicas. Their copies stayed in the copysets of its eight predecessors, which by calculation adds over 100 GB to each of
those disks. A copy of at least one stripe is now coded, which spreads it. Random replicas would also spread, but any three failures could then lose a file.

On 12 real servers of one busy machine, all 11 survivors shared the repair of 123 MB of shards, and `wait-replicated` returned after 3.8 s. That is too little data for a rate.

## Bytes per row, again

The 519 to 537 bytes above did not reproduce at `ba134eb4`. Each row is seven samples of one run: 12 servers on one machine with `max-log-size=3MiB`, and
`bench --shape equilibrium --ranges-per-server 10 --rate 16000`.

| Time to live; clients | Bytes per live put | Shards | Replicas |
|---|---|---|---|
| 200 s; 4,000 | 572 to 576 | 492 | 81 |
| 200 s; 400 | 554 to 556 | | |
| 600 s; 4,000 | 539 to 543 | 482 | 59 |

The replicas had no sawtooth, and in a shorter run 64 of those bytes were under 10 s old, so they are not garbage. Each flush holds a checkpoint of all sessions, and a window closes only at the next
flush. Both weigh less with a longer time to live. The earlier run's options were not recorded in full, so a regression is not excluded.
