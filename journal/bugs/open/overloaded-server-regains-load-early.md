# A server with a lasting limit is overloaded again within 40 s

- **Found by** a review of the tests that the [cost of a delay](../../design/failover/eviction-cost.md) had edited.
- **Symptom:** a server that can serve 16 of its 20 ranges needs eight moves in 40 s instead of at most five, because it gets ranges back that it must shed again. Starved servers have 14 ranges again after 20 s, where they had none.
- **Cause:** its quarantine no longer grows with the lost capacity, and the capacity returns in 30 s instead of 60 s.
- **Open:** with the return in 60 s, the [model of bursts](../../design/failover/eviction-cost.md#bursts-on-300-model-servers) has more slow writes, and `HealthPolicyTest` requires the full capacity after 52 s.
- **Tests:** the three expected failures of `SlowServerTest`.
