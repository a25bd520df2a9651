# Erasure coding of cold runs

## Problem

A retained 1 KB benchmark row took 1.4 KB over three replicas, and 0.95 KB with zstd. At 300 servers and 30 days, the disks cost 25 times
as much as the CPU. The target was 0.55 KB, surviving two machines or one rack.

## Options

| Code | Space | Verdict |
|---|---|---|
| XOR parities | About 1.75 to survive two machines | Encodes at 0.03 µs per KiB, but misses the target |
| Reed-Solomon 6+3 | 1.5 | Chosen: three racks can each lose their three shards. Ozone's arithmetic encodes at 3.2 µs per KiB, or 1 µs per row. |

- **A shard is an ordinary run replica with its own ID.** Uploads, checksums, scrubbing and the proof that a file is garbage apply unchanged. With one ID for
  all shards, a replaced shard on a returning server would stay for as long as its file.
- **A repair yields a new file ID.** The first plan swapped a shard inside the file. Then one ID would have had two sets of holders after a split, and the coordinator
  compares manifests by ID.
- **Holders are random for each file,** so a lost server's 60 TB of repair reads spread over all disks. They are not weighted by free space, which the map lacks.
- **Without a holder, repair replicates.** The delay of 15 minutes covers a reboot. At first that also held for a whole rack. But with three racks it triples
  the data of the other two, which fills any cluster that is over a third full, and refuses writes even after the rack returns. An absent rack now waits for
  `declare-lost`, and its files have no redundancy meanwhile.
- **A new coded file has no replica on its owner,** and a decommission waits only for committed files. A scripted test removed four holders during a delayed commit, and
  lost the run. The writer now fails when a holder leaves, and the coordinator closes the log rather than commit a file that needs such holders.
- **Read responses have a checksum.** A copy verifies the run's sections, but a shard repair cannot: one bit that flipped in transit was stored under a valid block checksum.
- **At most eight reads per owner hedge at once,** since each costs six more.
- **The coordinator counts misplaced and unreadable coded files in its audit's scan.** An index of 1.2 million random holder sets would not fit its heap.
- **The scrub follows a deadline,** and orders files by a hash that the clock indexes. The old order restarted with the process, so weekly restarts would never have reached its end.

## Measurements

Twelve real servers on one machine took the `equilibrium` shape at 4,000 rows/s, with a time to live of 200 s, 24 ranges and `max-log-size=1MiB`. From second 233 on,
all run files took 412 to 416 MB, counters, appends and idempotency keys included. That is 548 bytes for each live put, and no answer was wrong. The logs took another
1.9 GB, whatever the data. The model gives 501 bytes at day 30. The repair rate was not measured.

The first 60 seeds with 9 to 13 servers passed, but only one brought a file down to six shards. With the fault `SHARD_LOSS`, and a last phase that deletes three servers'
shards and empties all caches, 41 of 150 seeds with disk faults do.
