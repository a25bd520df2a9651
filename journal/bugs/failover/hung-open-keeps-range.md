# A range whose open hangs is never moved

**Found by** a model-run review of [open-failures.md](../../design/failover/open-failures.md). It was reproduced in the simulator only.

**Symptom.** A new owner whose requests to write runs were dropped still answered "is opening" after 150 s, although any other server could have opened the
range.

**Cause.** The coordinator moves an unopened range only when its owner reports a failed attempt. `Flush` retries without limit, so the attempt never fails.

**Fix.** If all of a server's flushes have timed out or lost their connections for 15 s, `FlushFailures` logs the cause and the heartbeat reports a stall.
`status` then shows the server as stalled, and the coordinator evicts it within the limits for stalled logs. None of its ranges could move or split without a flush.
A timeout on the recovery itself was rejected, because it would interrupt slow recoveries that succeed.

**Cost.** All ranges of that server fail over. It receives ranges again after its quarantine, as [before](../../design/failover/open-failures.md#not-covered).
Refusals for lack of space do not count, and a recovery that waits for session memory is not covered.

**Tests:** `ImpairedOwnerScenarioTest.rangeOpensIfOnlyItsOwnerCannotFinishTheRecoveryFlush` and `ownerThatCannotFlushPassesItsPendingRecordsOn`.
