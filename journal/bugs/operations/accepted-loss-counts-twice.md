# After `accept-loss`, a retry or a replay counted twice

**Found by** a model-run review of [replica-evidence.md](../../design/operations/replica-evidence.md), where a replay overbilled by 6.3%.

**Symptom.** An increment by 1 is flushed, an increment by 10 is logged, and the run is lost. After `accept-loss` the counter is 11. A retry of the first
increment, or a replay with its idempotency key, made it 12. `resolve` called it `NOT_APPLIED`, which invites a repetition.

**Cause.** A log record stores the resulting value, which includes the lost increment. That increment's session mark and idempotency key were only in the lost run.

**Fix.** The accepting transaction stores a `LossBound` in each range. Splits and merges keep it; snapshots and backups keep its event time.

- Each batch names the earliest range ID and epoch in which one of its writes may have been applied. If the bound covers that, those writes end as `UNKNOWN`, also for `resolve`,
  and the client retries the rest. A first version also failed new writes whose first attempt took a stale route, so the refusal says how long the range has been open.
  A floor on deadlines would have needed no change of protocol, but would refuse new writes for up to the longest delivery timeout, an hour.
- An unknown idempotency key whose event time is not after the loss's window gets `KEY_EXPIRED`. The window's start is no bound, because an event can be written long after its time.

**Cost.** 12 bytes in each batch, the outcome `PRECEDES_LOSS` and the stored field `RangeRecord.loss_bound`. Events up to the window's end are refused even if they were never written,
and a lost open segment's window ends only at the acceptance. `accept-loss` waits until the cluster time is known.

**What remains.**

- Nothing that survives tells a key without an event time from a new key, so all are [refused until `finish-repair`](../../design/operations/operator-overrides.md).
- An event time that was in the future when a lost *log* stored it; a run's summary records that lead.
- Older values and deleted rows reappear. The overwrite or delete is itself the accepted loss, and nothing remains that names its row.
- Losses that an earlier release accepted have no bound.

**Test.** `AcceptedLossScenarioTest`.
