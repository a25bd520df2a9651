# Making a replay cheap, and pacing it

## Problem

On 30 servers with two cores each, reading a dead server's log took 0.9-2.0 s, and 3-9 s after a rack's loss. Holders spent a
whole core on it, while their event loops got 3%. A restarted server read its own log over the network, in three to five passes.

## Roofline

A full log has 256 MiB of records in 14 segments, 115 MB on disk. Half of it is flushed already. These machines' network costs a core for each 60 MB/s.

| For one log | Minimum | Before | Now |
|---|---|---|---|
| Read from disk | 115 MB | That for each pass | That, unless a reader comes after four other segments |
| Decompressed | 256 MiB, 0.15 CPU s | Into fresh direct memory, at 3-5 ms of page faults for each MiB | Into one reused buffer |
| Records visited | 250,000 | That for each owner, on the event loop | That for each scan, off the loop |
| Sent | 58 MB; 0 for a restart | 128 MiB | LZ4 pages; 0 for a restart |
| Flushed | About 58 MB, three times | The same | The same |

Over six to eight holders, that is 0.1 s of CPU and 0.2 s of network each. After a rack's loss each survivor moves about 170 MB,
which takes 4 s of its spare network capacity.

## Design

- A holder caches segments compressed, and scans one at a time for all waiting requests. Pages go through its I/O scheduler.
- A reader first finds the length and a holder of every segment, and only then reserves memory. A blocked log used to hold memory for
  5 s in each attempt, in a FIFO queue, and so delayed other ranges by a minute.
- One read serves all ranges. If they exceed the reservation, the least urgent are dropped and read later, so no estimate must be right.
- 32 replays run at a time: first ranges with waiting writes, then those with waiting reads, and the smallest first.
- Five seconds after a death, each log with a replica there flushed all its ranges, eight at a time. One server sent 109 MB/s, and other
  ranges stalled for 1.8 s. These flushes now run one at a time.

## Measurements

One run each on 30 machines, at the fleet shape; medians and maxima over the readers. Other changes landed between the runs, so only the reads are comparable.

| Reading a log, s | One power cut | A rack, from the eviction | Own log after a restart |
|---|---|---|---|
| 0793b80 | 1.6, 2.0 | 6.4, 12.6 | Several passes of 2-7 each |
| Shared scans | 1.0, 1.2 | 6.5, 12.6 | 2.5, 5.3 |
| Disk reads charged to the adaptive background rate | 1.3, 1.7 | 9.5, 24.3 | 4.1, 8.2 |
| The same with half the log | 1.1, 2.3 | 5.2, 26.0 | 2.0, 3.8 |
| Chosen: disk reads uncharged, no window, paced flushes | 1.1, 1.5 | 7.1, 12.7 | 1.3, 3.1 |

The last run still missed its targets. Counters stalled for 3.3 s after the power cut, 21 s after the rack's loss and over 30 s after the
restart, and other ranges for 1.8 and 17 s. Replays and their flushes ended about 0.5 s after the reads in the first case, and up to 9 and 30 s after them in the others.
The machines were saturated, and we suspect that the background rate stays at its floor; no run has recorded it.

On one busy machine with five servers, a restart's reads fell from three passes that ended after 4.5 s to one of 0.9-1.1 s. A SIGKILL
gained nothing there: 0.43-0.54 s before, 0.50-0.58 s after.

## What failed

- **Charging disk reads to the background rate.** That rate falls to its floor whenever appends are late, also for lack of CPU, and a
  log then takes 7 s. Loads are now only serial.
- **Opening stores before the turn,** so that a missing run could hold no turn. Servers opened 200 stores at once, and their next log reads
  took 9 s; we suspect the shared thread pool. Opening within the turn then let 32 ranges with silent holders block all others.
  A timer of 500 ms then released a stalled open's turn. Opens are now limited to eight for each set of holders, which needs no timer.
  With silent holders, 100 ranges then kept their replay memory for 13 timeouts, so a failed open now releases the records of those that wait behind it.
- **A window of eight segments** for each reader. Readers drifted apart, so we expect that holders repeated scans. Calls now time out on a
  holder's lack of progress, which made the window unnecessary. The hedge is now [relative](single-server-failure.md#decisions).
- **Half of `max-log-size`** shortened the median reads but no stall, and rows per CPU second fell from 8,603 to 7,652. That run also had a
  newer client. The default stays.
- **Loading a replica to answer its fence,** so that the replay finds it cached. After a crash of all holders every unsealed replica is fenced at once, and each load takes
  the file's 8 MiB. In one of eight runs of `FAULTS_DURING_RECOVERIES`, two servers with `memory=512MiB` had 14 and 16 loads waiting for a cold event loop,
  and ran out of heap, also at the next start. A fence now streams the file and keeps two LSNs, which costs a second read of the replicas that are replayed.

## Not built

- **Compressing each range's records separately,** so that a holder only copies. A group has 1.6 records for each range, so the steady
  load would lose the matches between rows.
- **Flushing counter ranges more often,** so that their records lie in the last quarter of the log. They would need a scan of their own, and gets
  reach every other range within seconds anyway. Counters thus wait for the whole read, and then go first.
- **Reading a local replica of another server's log.** It saves 1/29 of a segment's transfer, and costs a second load and scan.

## Where a replay reads

All new owners read a segment from the same follower; a restarted server reads its own log from its own disk. The holder scans one
segment at a time, for all waiting requests, and compresses the pages that cross the network.
