# The server's garbage collector

## Problem

Memtables and network buffers are off the heap, so collections are rare, yet G1's refinement thread took 4% of a server's
CPU in the first profile.

## Options

Three servers, 4,000 clients, 20,000 rows/s, 15 s measured after 20 s of warm-up, JDK 17, 614 MiB of heap. G1 and Serial
alternated. The 32-core guest was shared with heavy unrelated load (load average 40 to 300), which inflates all figures.

| Collector | Rows per CPU second | Collector threads, ms/s | p99.9 beyond the linger, ms |
|---|---|---|---|
| G1, 20 ms pause target | 7,427; 6,919; 7,315 | 41; 43; 40 | 37; 73; 76 |
| Serial | 7,413; 7,702; 7,309 | 12; 9; 13 | 164; 191; 206 |
| G1, 50 ms target, `G1RSetUpdatingPauseTimePercent=80` (one run) | 6,860 | 42 | 67 |

The third option was meant to defer card refinement to the pause. It changed nothing.

## Decision

G1. Serial's mean is 3.5% better, which is within the spread of the runs, and its tail was more than twice as long in every
run. The likely cause is that a young collection copies the sessions and cached blocks on one thread; its pauses were not
logged. Keeping sessions in a primitive table, together with the move to relay threads, later cut refinement from 33 ms/s to
about 10.

`java-options=-XX:+UseSerialGC` selects the other side. The demo and the tests use it, because their processes are short-lived.

## Servers with a backlog

On 30 machines, refinement took 9-13% of a core after a rack's loss or a restart, and 2% when steady. Six servers of one cluster then ran
different options through a restart, once, on an overloaded machine. They did not reproduce that cost, so nothing changed.

| Options | Refinement in 35 s, ms | Other collector threads, ms | Longest pause, ms |
|---|---|---|---|
| Default | 250 | 320 | 64 |
| Refinement deferred to the pause (a fixed green zone of 1,024; JDK 17) | 0 | 360 | 101 |
| A pause target of 100 ms | 120 | 250 | 52 |
| A young generation of 150 MiB | 50 | 140 | 135 |
| The parallel collector | 0 | 350 | 190 |

A pause of 350 ms can now evict a server, which rules out collectors whose full collections stop the process.
