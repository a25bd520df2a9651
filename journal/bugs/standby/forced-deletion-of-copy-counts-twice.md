# A standby that was opened during its copy counted replays twice

**Found by** a model-run test of the documented limits.

**Symptom.** The primary was lost while its standby copied again. After `replication delete --force`, a replay doubled all 100 counters.

**Cause.** A copy writes the rows before their idempotency keys, and the command stored no loss bound.

**Fix.** The command gives each range that is being copied, or has not reported, a numbered loss bound and a report. Passing through the role `PROMOTING` would give final answers, but a change of coordinator would then complete a promotion and fence a live primary.

**Cost.** The command waits for the first answer of each open range, and the owners of incomplete ranges fail over. It uses answers that can be half a second old, so it misses a copy that a live primary starts within that time.

**Test.** `ReplayAfterLossScenarioTest.forcedDeletionOfAStandbyThatLacksKeys`.
