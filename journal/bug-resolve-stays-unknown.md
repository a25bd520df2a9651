# Other clients' crashes make `resolve` return `UNKNOWN`

**Found by** a model-run test of the stress area, which ended incrementing clients without `close` while another had 1,000 unknown increments.

**Symptom.** With `memory=256MiB`, all 1,000 resolved as `UNKNOWN` after 15 s, although outcomes should stay for 10 minutes.

**Cause.** `EvictionQueue` evicts any outcomes older than 5 s, by size and age. It does not prefer those of disconnected clients.

**Open.** No fix was attempted, for lack of time. Those could go first, or evicted outcomes could stay in a run.

**Test,** expected to fail: `SessionMemoryScenarioTest.unknownWritesAreResolvedAfterOtherClientsHaveCrashed`.
