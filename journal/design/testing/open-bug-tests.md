# Tests for open bugs that had none

A model wrote these tests from the known issues. Each is marked `@ExpectedToFail`, and the scenarios ran on 30 seeds without that annotation.

| Bug | Test | Result |
|---|---|---|
| [Healthy ranges stall](../../bugs/open/rack-loss-stalls-healthy-ranges.md) | `SaturationScenarioTest` | With slow CPUs, they stall for seconds during a failover, but neither before nor after it. A slow disk alone stalled none. |
| [Timeouts after a restart](../../measurements/fault-schedule.md) | `SaturationScenarioTest` | Increments wait over 30 s for ranges that are opening. |
| [Cold counters](../storage/cold-counters.md) | `ColdCounterScenarioTest` | With disk reads of 120 ms, about 14,000 of 20,000 increments time out. |
| [A full buffer](../client/client-outages.md) | `FullBufferScenarioTest` | A silent server blocks `write` for 0.5 s, and one that cannot flush for 5 s. |
| [A range that cannot open](../../bugs/open/one-replay-fails-over-all-ranges.md) | `UnopenedRangeScenarioTest` | The coordinator's move, a drain and `accept-loss` close the log. An operator's move only waits for the open. |
| [A lasting local error](../failover/open-failures.md#not-covered) | `QuarantineScenarioTest` | After the quarantine, an increment again takes about 5 s. |
| [Slow coordinator disks](../../bugs/open/slow-leader-resigns-without-successor.md) | `SlowSyncTest` | A candidate syncs its log, its epoch and twice its directory before it answers a follower, which waits 5 s. With syncs of 1.5 s, three attempts in a row failed that way. |
| [A split without a coordinator](../../bugs/open/split-without-coordinator.md) | `InterruptedSplitScenarioTest` | A put times out. |
| [Late expiry after a restore](../../bugs/backup/restored-table-expiry.md) | `RaisedTimeToLiveScenarioTest`, `LegacyRestoreExpiryTest` | A timestamped put outlives the time to live. |
| [Import of a large row](../../bugs/cli/import-skips-real-header.md) | `DataFidelityTest` | A rejected record stores its first part. |
| [A write grant](../../bugs/security/write-grant-reads-cells.md) | `WriteGrantScenarioTest` | An increment returns the cell, or its length. |

## Not reproduced

A client once learned of a failover 8 s late after a disk fault. With failed and hung disks, and idle, new and backlogged clients, no simulated client needed more
than 2.4 s to find the next owner. That fits the 2 s for which [a server without a log holds a poll](../../bugs/coordinator/evicted-server-holds-map-polls.md). `DiskFailoverScenarioTest` keeps the attempt.

## Specific failures and restored limits

Many of these tests expected any `AssertionError`, or any error of a call, so a lost write would have passed them. Each now asserts first that the outcome is correct or the known one.
Pioneer's annotation matches only an exception's type, so a soft assertion marks the known failure.

| Limit | Result |
|---|---|
| `UnknownServerTest`, with the default retry cycle | Restored. It leaves the test 1.75 s of slack. |
| `StallPolicyTest`, 1.5 buffers | Missed: eight silent servers give 1.8. That is now an expected failure beside the exact figures. |
| `IsolationChecker`, 0.25 s | Met with the default timeouts, by each lasting fault on one or two servers, in at most 160 ms. Scripted tests now require it. None of 200 checks in 360 random seeds missed it. But with `lateLogNanos` of 50 ms, which those seeds can choose, two paused servers gave 263 ms. Random seeds thus keep 4.6 s, and count `check.isolation.missed_target`. |
