# The time of CI

`InjectedBugTest` loads a copy of the product for each bug, and the JIT compiles each copy again. In module `testing`, the C2 threads had used 1,379 of
about 4,300 CPU seconds after 18 minutes. Ten seeds in a new JVM, one run each, on a loaded machine:

| JIT | CPU seconds | Elapsed seconds |
|---|---|---|
| Default | 126 | 73 |
| C2 thresholds 20 times higher | 74 | 81 |
| C1 only (chosen for that module's tests) | 57 | 66 |

Whole runs of `.ci/run` on 32 shared cores. Their commits and loads differ, so they do not measure the option's gain:

| Commit | JIT | Load average | Minutes | Of those, `testing` | CPU minutes |
|---|---|---|---|---|---|
| `c903d366` | Default | 50 to 115 | 40.6 | 30.6 | not recorded |
| `b80f1d3d` | C1 only | 20 to 85 | 23.5 | 14.4 | 114 |

## Concurrent jobs

Commit `1a56ca9f` took 25 minutes on five of 32 cores, because Maven starts a module only after the tests of its dependencies. Run at once on a busy machine, the parts took:

| Tests | Elapsed seconds | CPU seconds |
|---|---|---|
| Simulation, on 16 threads | 832 | 6,037 |
| Real processes of `testing` | 370 | 1,335 |
| `cli` | 390 | 577 |
| `coordinator` | 302 | 189 |
| `hbase` | 256 | 375 |
| `storage` | 225 | 245 |
| `client` | 162 | 143 |
| Each other module | at most 81 | at most 97 |

`InjectedBugTest` was 59% of the test time of `testing`, and its slowest bug took 469 s.

| Option | Result |
|---|---|
| One build with more threads and Surefire forks | Not built. The modules still wait for each other, and a failure skips the dependents. |
| `mvn install`, then one Maven for each module | Rejected, because it changes the user's repository. `compile surefire:test` with all writing goals skipped finds the other modules' classes. |
| A block of ports for each job | Rejected. Several tests probe for a free port, and the upgrade fixtures have fixed ones. A network namespace covers all. |
| GNU Parallel | Not needed. `xargs -P` and a log file for each job suffice. |
| `nice` for the simulation | No effect on nodes. Linux's autogroups divide the cores among sessions, and each node starts one. The load generator shared one node's share with all Maven JVMs, and reported outcomes 4 s late. Each job now has its own session. |
| C1 only in the fault scenarios | `KILL_SERVER` took 78 CPU seconds instead of 139, and `PAUSE_SERVER` 59 instead of 118, in one run each. Chosen, with 1,000 requests per second instead of 3,000. `FaultSuiteTest` keeps the default JIT. |
| Known seeds and parallel batches in `InjectedBugTest` | Chosen. Most bugs are caught by seed 1 or 2, so their cost is one simulation with a cold JIT and one without the bug. The gain was not measured. |

The first whole run shared the machine with other builds, at load averages of 100 to 200. Its jobs of real processes ended after 16 minutes, and it exposed [a bug of the proxy](../bugs/security/proxy-forwards-unidentified-callers.md).

The jobs need about 200 CPU minutes in all, by the sum of these runs. Two cores would thus take 100 minutes, unless their JVMs need less CPU time than those of a saturated machine. That was not measured.

## With streams, the gateway and Kafka

Commit 72060568 took 772 s for 69 jobs. Commit b4554c93 took 926 s for 75, beside other work, of which `simulation` took 861. Six of its known seeds were stale, because one more map request at a client's start had shifted every seed.
With most seeds stale, we stopped that job after 29 minutes on a saturated machine, so refresh the seeds after every change of the product's timing.
