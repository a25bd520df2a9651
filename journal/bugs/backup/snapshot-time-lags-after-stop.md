# After a long outage, snapshots were dated too early

**Found by** a model-run test of the operator's tools.

**How it showed.** After a stop of two days, a new snapshot and its backup were "as of" two days ago.

**Cause.** They reported the [late expiry time](../time/clock-jump-failover.md).

**Fix.** They store and report the voted time. A later model-run test found by reading that a new term has none before its first vote, so a snapshot now waits for that.

**Cost.** `ExpiryPause.cluster_time_millis` is a new stored field.

**Test.** `LateExpiryScenarioTest.snapshotAfterLongOutageHasTheCurrentTime` and `snapshotBeforeTheFirstVoteOfATermHasTheCurrentTime`.
