# After `accept-loss`, a retry or a replay counts twice

**Found by** a model-run review of [replica-evidence.md](replica-evidence.md), where a replay overbilled by 6.3%.

**Symptom.** An increment by 1 is flushed, an increment by 10 is logged, and the run is lost. After `accept-loss` the counter is 11. A retry of the first
increment, or a replay with its idempotency key, makes it 12.

**Cause.** A log record stores the resulting value, which includes the lost increment. That increment's session mark and idempotency key were only in the lost
run.

**Open.** No fix was attempted, for lack of time. A range could refuse retries that began before the loss, and replays whose event time lies in its window.
Older values and deleted rows also reappear. That has no test: the overwrite or delete is itself the accepted loss, and nothing remains that names its row.

**Tests,** expected to fail: `AcceptedLossScenarioTest.replayDoesNotCountTwice`, `AcceptedLossScenarioTest.retryDoesNotCountTwice`.
