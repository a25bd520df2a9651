# Checks that had become weaker, or still permitted broken promises

**Found by** a second model-run review of the tests. No stricter check found a product bug.

| The checks permitted | They now require | Shown by |
|---|---|---|
| An attempt that succeeds up to 3 minutes after healing; failures for 3 minutes after an error of most clocks, and in the final table checks | Success within 30 s, plus the clocks' lead. The table checks have 33 s more, for a purge. | `LONG_OUTAGE_BACKOFF`, in 5 of 6 seeds |
| A recovery of 3 minutes on processes | 30 s. The longest of 12 scenarios on a loaded machine took 6.4 s. | `PAUSE_SERVER`, run once on a build that evicts after 40 s |
| Any late write after an error of most clocks | The limit of 2 s again after healing. Those seeds then deliver a crashed client's writes late. | `NO_DEADLINE_CHECK` with only `CLOCK_JUMP`, in 6 of 12 seeds |
| Any failure on healthy ranges with two faulty servers | As with one | `TWO_SLOW_SERVERS_FILL_BUFFER`, in `FaultIsolationScenarioTest` and about 1 of 20 seeds |
| A deadline that starts when a blocked `write` returns | The blocking counts, beyond the scheduling margin and pauses. | `HistoryCheckerTest` |

Isolation is still not checked during the random faults, nor by `FaultRun`. Random seeds missed two other defects that were tried: servers that never follow the
correction of a setback (24 seeds), and logs that avoid only the last suspect (16).

| Test | What it had lost | Now |
|---|---|---|
| `ClientApiTest`, `ClientFailureApiTest` | Their new repetition ignored any `RowshardException`, also a failed `close`. | An exception fails the test. |
| `CertificateExpiryTest` | No connection was opened with the certificate that expires. | The nodes start with it again. It is valid for 30 s instead of 20 s. |
| `LocalClusterTest` | `declare-lost` had 15 s instead of 5 s, and any wrong error was retried. | It has 5 s, and only timeouts are retried. |
| `TableCallTest` | A valid put beside the delete of a column of 1,100 bytes | A test of its own |
| `SnapshotRangeStoreTest` | Corrupt content. A repair now copies bytes, and the in-memory files have no checksums. | `SnapshotCorruptionScenarioTest` uses real replicas. |
| `OversizedItemMemoryTest` | An item that yielded its excess no longer counted. | It counts until its release. |
| `IsolationMonitorTest` | Nothing showed that servers produce its input. | `ReachabilityScenarioTest` |
| `SnapshotMemoryScenarioTest` | Snapshots against the default budget | A test with 256 MiB |
| `TableChangeScenarioTest` | A partition before the command | A test of its own, through another server |

`StallPolicyTest` is exact, and unchanged. Its former bound of 1.5 buffers was the cause of [a bug](../client/successive-failures-block-write.md).

A third review found product changes that no test needed. Each of these tests fails without the change:

| Change | Test |
|---|---|
| An idle server reloads its certificate. | `CertificateExpiryTest`, which had kept that check only for a coordinator |
| A range with an unreadable run is not mergeable. `confirmRuns` also prevents the merge, but not the move before it. | `RangeMergeScenarioTest.rangeWithALostRunAndItsNeighborAreNotMovedTogether` |
| A put overwrites only its own columns. | `RepeatedFailureTest.repeatedPutOfAnotherColumnAndIncrementLeaveOne`, now also with a put that is a repetition |
| A backup explains a copied size above the total. | `BackupSummaryTextTest` |
| A leader stays if the standbys cannot call the servers either. | `IsolationMonitorTest` |
