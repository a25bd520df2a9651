# The replay of a saved mutation was rejected once its timestamp had expired

**Found by** two model-run tests, of the storage engine and of the client.

**How it showed.** A keyed `RowMutations` had a timestamped put and an increment. Once the timestamp was older than the time to live, its replay was
`NOT_APPLIED`, although the counter held the increment. The client's own retry ended as `UNKNOWN`.

**Cause.** `MutationApplier` tested the timestamp before the session and the idempotency key.

**Fix.** `MutationEvaluator` tests a compound's timestamps after both. The rejection is logged and retained like its others.
A plain put has no retained outcome, so its test stays first.

**Cost.** Such a rejection takes a log record, and waits for the range's replay.

**Test.** `KeyedReplayScenarioTest`.
