# The stall of a graceful move

The target is under 200 ms. Two of 236 moves had taken 210 ms. **The target is met for drains and decommissions, and missed while six
new servers start**; [docs/reference/performance.md](../../measurements/earlier-performance.md#cold-reads-and-moves) has the runs.

## Where the time goes

A move is a last flush, two metadata commits and one checkpoint read. Each commit is also followed by a sync of the server's identity file. Reading
the code found these deliberate waits on top:

| Wait | Length | Change |
|---|---|---|
| The coordinator spaced routine batches 20 ms apart. An open counted as routine, and closely follows the release's batch. | Up to 20 ms | An open is committed at once. |
| A refused write's retry hint, at the old owner and again at the new | 25 ms each | 5 ms, except while the range recovers |
| The client's jitter on each retry | Up to 50 ms each | None |
| A routine commit of the same server is outstanding | Up to 20 ms and a commit | None |

Neither change was measured by itself. Holding writes at the server until the range opens would remove the jitter, but would delay the other
ranges in the same request. It was not built.

## Profile

Timestamps of each state change, in `benchmark/probes/run moves`, with both changes. The 32-core VM's CPUs waited 855 s for their host during
this run and the 85 s before it.

| Step, over 2,032 moves, ms | p50 | p90 | p99 | Maximum |
|---|---|---|---|---|
| Last flush | 15 | 67 | 130 | 191 |
| Release, until the new owner has the assignment | 37 | 82 | 141 | 226 |
| Reading the checkpoint | 7 | 27 | 71 | 115 |
| Commit of the open | 25 | 58 | 94 | 124 |
| All four | 88 | 220 | 339 | 438 |
| Longest write of the probe, over 175 moves | 131 | 273 | 345 | 363 |

No step dominates. The slowest moves came in the first 20 s of the growth, when six new JVMs were compiling and the balancer moved up to 16
ranges from each server at once. Smaller rounds are the next thing to try. The script was stopped after 175 s, 52 s after the decommission began, so
the decommission's end and the ingest's own report are missing.

A run of 3 to 6 servers on four saturated cores, before the changes, had the same shape: medians of 0, 44, 19 and 37 ms, and 68 ms more from the open to
the client's success.

## The probe ran out of descriptors

Three runs of the probe hung, or lost a fifth of their rate with 30 s timeouts, once the cluster had grown. The generator had sized its two
processes for six servers, so with twelve each needed 24,000 sockets against a limit of 20,000. The profile above is from such a run, and overstates
the stalls. With four processes no write failed in three runs, and the median stall fell from 140 ms to 54-82 ms. Smaller balancer rounds are
still untried.
