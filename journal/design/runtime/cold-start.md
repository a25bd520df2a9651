# What a cold process costs

## Problem

After a power cut on 30 servers, a node needed 4.6 s from the command to `started`, and the first row was saved after 11 s.
Compilers then took 0.5 cores for 25 s. A process's first failover was also two to three times as slow as its second.

## Start-up

A start ran three JVMs in sequence: two to validate the settings and print the JVM options, and the node. Each built the tree of all
commands. The figures are for one node on two cores of a busy machine.

| | Coordinator, s | Server, s | User CPU of a server's start, s |
|---|---|---|---|
| Before (three runs) | 2.9-3.4 | 4.2-4.9 | 5.1-5.2 |
| Two JVMs, one subcommand, inline string concatenation (one run) | 1.9 | 3.5 | 3.1 |
| With cached options and a class-data archive (two runs) | 0.7 | 0.7-1.0 | 0.9-1.1 |

The last runs also had 1.4 to 2.8 s less system time, probably because the heap's pages were still resident in the host.
On 30 machines, the first row was saved 4 s after the start.

- **An archive in the release** fits only the JDK build that wrote it. Each node writes its own from the classes that it has loaded.
- **A dynamic archive, or JDK 25's ahead-of-time cache,** is written at an orderly exit, which a power cut does not give.
- **The data directory** cannot hold the cache, because only a JVM can resolve its path from the settings.

The JVM checks the archive against the jars and its checksum, and runs without it if either differs. Nothing checks cached
options, so a wrong entry failed every later start: a log line that the deriving JVM had printed, or an option of JDK 17 after a wrapper script
had switched to JDK 25. That JVM now logs to standard error, and only a `java` beside its runtime image uses the cache.

### What remains of a start

Seconds after the start command on 30 machines, in four restarts of all nodes:

| Step | Time | Why |
|---|---|---|
| A server has started | 0.7-0.9 at the earliest, 1.5-2.3 for the median, 2.3-3.5 for the last | Touching the heap takes up to 3 s of CPU where the host has taken back the killed process's pages. |
| The first server has registered | 1.9-3.0 | It needs the last coordinator and an election. On one machine, that election took 0.42 s with TLS, of which ZooKeeper's final wait is 0.2 s. |
| The last has | 2.7-4.7 | After racks have failed in turn, the new owners wait for the slowest of the evicted servers. |

With its archive, a server with TLS starts in 0.8 s on two cores. Neither a start without the optimizing compiler nor one without the archive's checksum saved more than 0.1 s.
Touching the heap later would spend the same CPU during the backlog, and Java has no supported way to do it in the background. Initializing libraries on a second thread could save about 0.3 s, and risks deadlocks between their initializers. Neither was built.

## The first failover

A server loaded 110 classes and generated 206 lambdas in its first failover, and 1 and 18 in its second. A node without an archive now loads
and verifies all of its classes in the background. The variants below ran side by side as servers of one cluster, at 1,300 rows/s each.
Cells are user CPU in seconds, for two runs.

| Server | Extra in the first failover | In the second | First 15 s after a restart | Of that, compilers |
|---|---|---|---|---|
| No preloading and no archive | 1.08, 0.87 | 0.10, 0.24 | 14.9 | 9.0 |
| **Both** | 0.70, 0.58 | 0.19, 0.22 | 14.2, 12.2 | 7.9, 6.7 |
| Both, JDK 25 | 0.68, 0.56 | 0.42, 0.20 | 12.4, 11.0 | 6.3, 5.6 |
| JDK 25 with a trained ahead-of-time cache | 0.42 | 0.24 | 10.7 | 7.1 |
| Both, optimizing thresholds times 5 | 0.53, 0.33 | 0.21, 0.23 | 10.8, 10.0 | 4.8, 4.4 |
| Both, no optimizing compiler | 0.38, 0.26 | 0.19, 0.11 | 6.8, 6.3 | 1.8, 1.6 |

The first failover is still slower: puts stalled for 0.56 and 0.86 s, against 0.34 and 0.27 s in the second. A client loads 58 classes in
its first failover and 1 in its second, and nothing was changed there.

Not built: closing each process's first log to rehearse the real path. It stalls real ranges once on every start.

## Compilers

Compilation, not class loading, is most of a restarted server's CPU. One run, side by side:

| Optimizing thresholds | First 30 s | Seconds 90-120 | Of that, event loop | Event loop in 20 s of a bulk load |
|---|---|---|---|---|
| **Default** | 21.6 | 4.1 | 2.4 | 2.4 |
| Times 5 | 16.8 | 4.0 | 2.8 | 2.7 |
| Times 10 | 15.7 | 4.0 | 2.9 | 2.9 |
| Times 20 | 15.7 | 5.3 | 3.5 | 3.0 |
| No optimizing compiler | 11.1 | 4.1 | 3.0 | 3.4 |

Each saving in the first half minute makes the event loop, which limits a server's rate, slower for minutes or for good.
The optimizing compiler cannot be postponed: a method that a directive has excluded stays excluded. Its [order](compilation-order.md) can be changed.

## Thread priorities

Compilers, flushes and compactions ran at nice 10 ([failover-latency.md](../failover/failover-latency.md)). On saturated cores, a killed test process with
such threads closed its socket after 1.07 s, and after 0.24 s without them. The replay ran at that priority too. One restart of 30 servers
failed 1.0 million writes with it and 0.65 million without. Only the [optimizing compiler](../failover/busy-recovery.md#the-optimizing-compiler) now has a lower priority.

A node writes its class archive 30 s after its first start with a new release, JDK or configuration. Without the cache, which also holds its JVM options,
it takes about three times as long to start.
The archive's dump took 9 s on two idle cores, and 13 to 25 s on a busy server, so it now runs at nice 10. The gain was not measured.
