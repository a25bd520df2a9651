# Reading a dead server's log

Each new owner fences the log and fetches only its own ranges' records, so no recovery waits for another.
The risk is that a segment is read and sent once for each owner. The budget was about 300 ms for 256 MiB.

## First design

All three replicas are asked at once, and only one that has answered is read, so a dead replica costs no
timeout. All owners prefer the same holder for a segment. It read the file once, kept it decompressed for 3 s and
filtered it for each of them. [replay-cost.md](replay-cost.md) describes what replaced the cache, the hedge and the batches below.

## Measurements

`LogBenchmark recovery`, 256 MiB in uncompressed 16 MiB segments, all servers in one process with one
disk. The machine was shared, at a load average of 35 to 63. Three alternating runs each; a run has one cold
round and two warm ones.

| New owners | Holder's filter | Cold: ms / CPU s | Warm: ms / CPU s |
|---|---|---|---|
| 5 | Walks the records | 604-1,705 / 4.5-8.1 | 285-505 / 1.5-2.9 |
| 5 | Uses an index of range IDs | 1,126-2,873 / 8.0-9.8 | 359-694 / 1.2-2.7 |
| 32 | Walks the records | 1,239-3,075 / 11-20 | 361-1,059 / 2.8-6.5 |
| 32 | Uses an index of range IDs | 1,017-3,012 / 12-14 | 266-2,183 / 2.1-10 |

The budget was met only in the best warm rounds, and a real recovery is cold. We guessed that filtering
dominated, since every owner walks every record on the holder's event loop. The index showed no gain
beyond the noise. It stays because it moves that walk to the thread that loads the file. A profile of
three rounds with 5 owners put filtering with its copy at 14%, and page faults on fresh memory at 23%.
In a real server, the C2 compiler took 66% of all CPU in the 1.5 s after a peer was killed.

Cold rounds usually read every segment from two disks. A fixed 30 ms wait for the preferred holder and a
hedge after 400 ms both expired while the code was still being compiled. The wait now counts from the
other holders' answers, and the hedge became 800 ms, and later 2.4 s ([scale.md](../../measurements/scale.md#100-servers)).

## A damaged replica that is still running

A running replica is authoritative, but its file may be corrupt, and then no replica may be able to serve
the length that it reported.

1. The first version let it fall back to its valid prefix as a lower bound. A test with all three replicas
   damaged showed that this silently shortened a log whose true length was known.
2. Treating it as no answer was safe, but the cluster simulation found that one empty, one damaged and one
   intact restarted replica then blocked recovery forever.
3. It now counts as an answer without a file, like an empty disk.

## Recovery delays the survivors' own ranges

After a SIGKILL on six servers, the other ranges' p99 is 0.5-1.1 s, against a target of 100 ms. The survivors' garbage
collection logs showed pauses of 45-168 ms that evacuated only 20 MB. A recovery doubles the heap in use, and on these VMs the
first touch of a page is very slow.

One run each on a busy machine, without and with `-XX:+AlwaysPreTouch`:

| | Without | With |
|---|---|---|
| Longest pause during the recovery | 168 ms | 31 ms |
| Reading the log | 1.1-2.0 s | 0.8-1.0 s |
| Longest stall of the dead server's ranges | 4.0 s | 2.4 s |

The second run was disturbed by other load, and its other ranges did no better, so this did not decide it.
[failover-latency.md](failover-latency.md) has the runs that made it a default.

## Memory

A server that restarted with a full log ran out of heap in recovery. A limit of 64 ranges at a time did not fix it, because a few
ranges can hold the whole log. A server now estimates its share of the closed log, and recovers at most 0.35 of a log at once.
The log is also limited to a sixth of the memory setting. The reproduction, `KILL_CLUSTER_WITH_FULL_LOGS` at 256 MiB, had
failed three times of three, and then passed its one run.

## Rules and figures of release 0.3.0

### Recovery

Each new owner fences all unsealed segments of the closed log, and decides each one's length:

| Responses to the fence | Length |
|---|---|
| Any from the process that created the replica, or from its final record | The last LSN that this replica acknowledged |
| Otherwise, each replica has returned its file or is declared lost | The longest valid prefix |
| Anything else | Unknown. The ranges stay unavailable, and `rowshard status` names the missing replicas. |

A replica that is declared lost still counts with the groups that it can read. The length of a sealed segment is in metadata.
If metadata has fixed the log's end at its committed LSN, no length is needed, and any replicas that hold the groups suffice.

Replay takes each LSN once, up to the first that no segment holds, or the log's `fenced_lsn`. It fails if that is not beyond every sealed segment and the
manifest's `committed_lsn`, which the owner updates about once a second while it changes. The segments in the log's `accepted_segment_ids`
are measured like unsealed ones, and replay skips those of their committed groups that no replica holds.
