# A range whose open hangs is never moved

**Found by** a model-run review of [open-failures.md](open-failures.md). It was reproduced in the simulator only.

**Symptom.** A new owner whose requests to write runs were dropped still answered "is opening" after 150 s, although any other server could have opened the
range.

**Cause.** The coordinator moves an unopened range only when its owner reports a failed attempt. `Flush` retries without limit, so the attempt never fails.

**Open.** No fix was attempted, for lack of time. The owner could report a recovery step that makes no progress.

**Test,** expected to fail: `ImpairedOwnerScenarioTest.rangeOpensIfOnlyItsOwnerCannotFinishTheRecoveryFlush`.
