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

Not tried: `testing` starts only after the tests of `coordinator` and `cli`, 3 minutes each, which could run beside it. `InjectedBugTest` takes 10 minutes,
and its slowest bug 6. Faults that expose the slowest bugs in fewer seeds would shorten it.
