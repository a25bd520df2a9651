# A longer time to live before a term's first vote revived expired cells

**Found by** a model-run test of the core, which raised a time to live of 5 s to 1 h while the cluster restarted after 25 s.

**How it showed.** Cells of 35 s were live for another hour, and an increment continued from one.

**Cause.** The change recorded the old options' cutoffs at the previous term's expiry time.

**Fix.** Every change of a time to live or key retention waits for the term's first vote, as purges and snapshots do. That vote advances the expiry time first.

After a rejected clock step, only a precise vote does, as a later model-run test found by reading. In the simulator, a new term that could read one clock revived a cell by a longer time to live,
and by a snapshot's restore. Such a change, and a snapshot of a table with a time to live, now wait until a vote of the term may advance expiry.

**Cost.** Such a change needs a majority of the servers' clocks, or a server that has the time. After a rejected step and a change of coordinator, it and those snapshots need a quorum of clocks.
It does not wait for [late expiry](outage-returns-expired-cells.md),
where a longer time to live is how an operator protects cells from wrong clocks.

**Test.** `LateExpiryScenarioTest.longerLifetimesBeforeTheFirstVoteReviveNothing`, `longerTimeToLiveAfterARejectedStepRevivesNothing` and `restoreOfASnapshotAfterARejectedStepRevivesNothing`.
